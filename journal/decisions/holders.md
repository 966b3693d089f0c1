# Holding antennas' samples on the workers

The array is 1,200 antennas at 5 MB/s, which cannot resend. With captures and spools that took over a thousand daemons, each byte crossed the
network once more than it had to, and 120 antennas collapsed on 40 workers. Now each antenna sends to three workers, which write what they hear. In the
usual case no sample crosses the network again until the pipeline sends it.

The rules come from a model that was checked beforehand. This records where the code departs from it, and why. Options marked as argued were not built.
The model's rule of giving up absent holders after a wait has [since been replaced](../bugs/live/live-2-late-disks.md), and drafts [no longer wait for their seals](../bugs/holders/holders-9-heard-frames.md).

## The shape

| choice | alternatives (argued) |
| --- | --- |
| **The rules are `async` functions over one trait** for the network, the log and the disk | A state machine with an enum of actions, as in `core`. A change of epoch is six dependent steps with retries, which is 60 lines as a function. The simulation runs it on a paused clock, and a seed replays exactly |
| **Each antenna has its own holders and its own log** | One epoch for a machine's three antennas needs a third of the messages. But those are about 230 small ones a second for a machine that takes 45 MB/s, and a dead machine's nine antennas can now go to nine spares. One log for all would have 400 machines race for 1,200 appends at dusk |
| **A block is a tenth of a second** | The pipeline's 512 KiB would save no copy, since a job starts on a second and the journal outlives jobs. At a low rate it would last seconds |
| **A listener writes whole drafts, named by their checksum**, and a seal only names one | Writing frames and then sealed blocks doubles the disk's traffic. Writing only sealed blocks loses what is heard while a holder is being replaced. Here a block is written once unless it needs repair, and "never rewritten" holds by construction |
| **The owner works in rounds**: ask all three, join, wait for three syncs | A sliding window would overlap rounds. But a round takes up to 8 blocks, so a slow disk only makes batches larger, and the window needs no code |
| **A long silence is one epoch** | Sealing twelve hours of gap after a day's power cut would take 54,000 rounds |

A draft waits up to 0.6 s for its seal, and a seal 15 ms for other owners' seals, so one sync mostly covers both. Frames that were heard
in the last 0.7 s before all three lose power are therefore lost. They were never released, and the outage is a gap anyway.

## Departures from the model

- **The tail needs no trim point.** Each seal says how far its epoch had been released, and the tail is the first hole after the highest such number. So each disk frees
  at its own pace. Only the blocks between the two are copied.
- **The mark is what checkpoints have used**, which the log already had, and not what each save has. Logging 1,200 positions with every save would cost more than the saves. Output that was
  saved after the last checkpoint is guarded by the check of replayed output, which fails the job if it differs. This matters only when all three holders have restarted and all three disks are bad.
- **No run is ended by a change in doubt.** A source never reads a block twice in one run, and a source on a holder has died with it.
- **A full disk always takes a tail**, so the owner need not stop at a reach, and blocks are sealed at once. With two listeners that is what makes the third copy.
- **A listener that knows no time after 3 s has no say in gaps.** Otherwise one that hears nothing would stall its antennas for good.

## The simulation

Each seed has 3 to 6 machines and two antennas with 2 or 3 listeners. Frames are lost, late or different, some clocks are fast, and the antennas fall silent for 16 s. Two storms
restart machines, cut power with torn writes, cut links, slow disks, and destroy two machines or give them old disks, some of it just after a seal, a fence or an append. A fifth of the
seeds have disks that fill, and a fifth harm any number of machines. A job checks that no block changes, that kept blocks can be read again and regain three copies, that no drafted frame is a gap, and that reading goes on.

An early form passed 2,000 seeds. With the faults and checks that were added since, 200 have been run, and pass.

Of the model's 25 planted bugs, 21 apply, as 20 switches. Each is caught within 150 seeds, by a seed that passes without it:

| what the job sees | bugs |
| --- | --- |
| a block changes | `Checksum`, `Fence`, `Witness`, `NamedHolder` with `NamedOwner`, `Mark`, `EpochFromLog` |
| a holder lacks a block for good | `SyncAll`, `SyncRecord`, `Compare`, `KeepEpochsApart`, `KeepOnLeaving`, `Recopy` |
| reading is stuck | `AllThree`, `FirstHole`, `CopyTail`, `GiveUp`, `NoOverwrite`, `Reserve` |
| a drafted frame is a gap | `AskAll`, `AllClocks` |

`Frozen` cannot be planted, since a version is named by its checksum, and `Window`, `Reach` and `EndRun` are gone for the reasons above.

It found two real bugs in the first 200 seeds:

- A torn write kept a seal and lost its samples. The holder listed the block, nobody could supply it, and a block that had never been released was lost for good. A seal now counts only with its samples.
- A holder restarted between being chosen and being asked what it had heard. Its new life answered for the old one, and the epoch skipped a block that the old one had.

Four more came with later runs of some thousand seeds:

- Seed 511. The only holder with an epoch's last blocks listed them, and came back empty before they were copied. The change took them for damaged and started after them, so blocks
  that had never been released were lost for good. It now fences again when a block is missing, and starts over if the holder has restarted.
- Seed 1423. A listener with a full disk had been sent everything, took itself for deaf, and stayed out of an epoch that had no other listener. It now judges its hearing
  by what it hears, and doesn't wait at all if nobody else listens.
- Seed 2960. A holder had its own draft of a block and a version from an abandoned epoch, and offered only the fuller. A frame that only the other had became a gap. It now offers both.
- Seed 3027. After a silence, a restarted listener was still proving the time while the others sealed, and had no say. It now holds gaps back while it hears frames, for up to 12 s.

It missed `GiveUp` at first, because destroyed machines always came back empty after 12 s. Now the job must first catch up without them. `KeepEpochsApart` took
1,107 seeds, and after an unrelated change over 1,700, until the simulation began to finish the copies of changes that had lost their race.

The check of gaps was too strict in two ways, each seen in one seed. It counted the frames of a block that a machine had already closed before it restarted. And it counted those of a
listener that heard under 0.1 s of frames at its start, learnt the time only after a long silence, and had no say meanwhile. Those frames are lost if no other listener has them.

## A slow listener

Replacing a holder that syncs in 1.5 s was not enough. As a listener it came back after 2, 4, 8 s and so on, and each time held its antennas up again, so the simulated
job fell up to 10 s behind. Now it stays out until its own writes are quick.

A listener that loses most frames was at first only repaired, since that sends no more than a spare would need. But it mostly loses them because its machine is full, and
repairs add to that. Now each holder keeps a mean of the share that it had to be sent, and its owner replaces it above a half. That is done only while the other listeners lack under 2%:
a listener that is left out counts as lost, and three that each lose 60% are better than two.

An owner judges the others, and nobody judged an owner that was slow in everything, since its three syncs then take equally long. Now the other two compare what it
releases in 10 s with what they hear.

## A reach that was too short

A full disk first took only the 10 s after the oldest checkpoint. In a rehearsal with disks of 800 MB and two machines cut off, that held the job still for two minutes at a
time. The likely cause: a checkpoint with older snapshots is itself many seconds behind the sources, so the job could not read enough to move it on. The simulation had missed it, because its checkpoint
was only 2 s behind. With 15 s it is stuck too. The reach is now two minutes. Taking whatever a reader waits for would need no number, but a second job at the present would then fill a disk without limit.

## What it costs

Three workers on one loaded 32-core machine held nine antennas each (45 MB/s), over loopback, with no job. Figures are one run's CPU time, in percent of a core for each worker. They leave
out the kernel's delivery of packets, which loopback charges to the sender and which is most of the cost between machines, and TLS.

| listeners, and loss at each | listening | sealing | disk | all | peak resident, MB |
| --- | --- | --- | --- | --- | --- |
| 3, none | 6.0 | 2.9 | 4.0 | 13.3 | 94 |
| 3, 1% | 5.7 | 3.6 | 3.8 | 13.4 | 141 |
| 3, 20% | 4.1 | 4.4 | 4.1 | 13.0 | 157 |
| 2, none; the third is forwarded | 3.8 | 3.8 | 3.0 | 11.0 | 87 |

That is 3 ns for each byte held. About a third is copies and checksums, and no one function has over 8%. Repair is cheap because only the missing ranges travel.

With 60 workers and 180 slow antennas on one etcd:

| moment | measured |
| --- | --- |
| steady | the slowest antenna was released 0.05 s after its block's end. etcd took 53 calls a second, the same as with no antennas sending |
| two of the three listeners of nine antennas killed at once | 9 appends; at worst 0.19 s behind |
| a listener paused for 7 s | 3.03 s behind; 9 appends to replace it and 9 to take it back |

These figures are from before [the work on its cost](../measurements/live-cost.md).

## Gaps in the events

The owner first told of each gap as it released it. Six hundred owners cannot each append every second, so the ranges waited in memory for up to three minutes, and died with their owner. A
history check found that, and a rule that logged the end of a spell early only narrowed the window.

| option | verdict |
| --- | --- |
| the owner tells, and the next one goes on from a mark that rides on the seals | argued. The mark is lost when all three restart, a new owner lacks the blocks, and there are still 600 writers |
| the source tells what it has read, with the job's output | argued. Exact, but a job that is stopped or behind would hear of no gap |
| **one holder asks all the others, and keeps its place in the array's log** | built |

Every gap is already on three disks, in its block's label. So the only new state is one offset for each job, and disks keep blocks from there on, as they do for a checkpoint. Any holder
can go on from it. It makes one event and one small record in a turn, whatever the number of machines. The event is appended before the offset, and a repeat after a crash is cut against the job's recent
events. `gap_bytes` in the status is summed in the same record, so it no longer restarts from zero with a holder. The simulation now compares every holder's list with what the job read.

If all three copies of a block are lost, the offset would stand for good and fill every disk. After two minutes it is moved past what the job has used, with an event that says so.

## Found by arithmetic

The clock runs on through silence, so that a dead array gives gaps and not a stall. Over a day that is 7.8 million records on a machine with nine antennas, which fill memory long before the disk. The clock now
stands again after an hour, and the index has a budget of its own.
