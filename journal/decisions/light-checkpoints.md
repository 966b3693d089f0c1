# Light checkpoints and older snapshots

## Problem

On 400 machines at real time, one `kill -9` put the night 16 s behind. The restart took 3 s, and the rest was replay. A durable
checkpoint waits for the end of an integration, when the correlators' 1.5 GB of sums are empty, and then up to 6 s for the dump queues
to drain. Taking them at once instead wrote 28 GB in a short run ([checkpoints.md](checkpoints.md)), and the store is already what is slow.

## Choices

**Two checkpoints at once, from one type.** One series of checkpoints, some of them also put in the store, would be simpler. But
one that is taken in mid-integration has the 1.5 GB of sums, and nobody knows beforehand when the boundary comes. So a shard has two
instances of the same state machine. They share markers, pieces and the restore, and differ in what they wait for and who pays for the bytes.

**A light checkpoint is committed to the log.** The leader could just remember it. But a new leader must find it, and a stop must know
how far the sources had come, or it may end them before tokens that a restored state has already used. So it takes the same survey and
one append, with only its number and the live sources' offsets. Who holds which part is not in the log: workers say so, and say it again to each leader.
A dropped part then needs no agreement.

**Unsaved output is in the part.** Otherwise a checkpoint is usable only once the slowest put before it has ended, and some server of
the store is always slow. Long tokens are shared with the upload, so keeping them costs an entry in the budget and no copy.

**Copies go in pairs.** If ten of 400 workers die, a ring loses some part with its copy about 10 × 9 / 399 = one time in five, and pairs
half as often. Groups of three would make it 0.15%, and double the bytes, which are the whole cost. Putting all copies on four spares
gains nothing, as one of those is among the ten just as often. These are sums, not trials.

**Copies use control links.** They outlive runs, as parts must, and the simulator already breaks them. That costs a few more copies
in memory than the tokens' connections, against about 20 ns a byte for the network on one-core machines.

**Older snapshots are chosen in two passes.** A fork's older snapshot is useless unless its source has one at or before the fork's
position, because the tokens between the two are gone. A pass down the graph finds how far back each process can go, and a pass
up takes the latest snapshots that still leave out each backlog. Processes are saved at the same instant, with no markers, so a token
in flight makes the source go back one snapshot more.

**A durable checkpoint rewinds late.** If it chose older snapshots when it began, everything downstream would be saved at once, and
the correlators up to 10 s later, which lengthens the replay. So it chooses when the first source says that it is cheap to save.

**Live input.** A light checkpoint's source may be rewound past the point up to which a durable one frees the journal. The durable one
therefore frees only up to the light one's offsets, and the log drops any light checkpoint that would still need freed input.

## What went wrong

**A job that was behind copied all its queues.** At first the unread input that a process may save simply doubled every 125 ms. While
60 antennas on 16 workers were catching up, parts were 9 to 26 MB, where they are otherwise 1 MB. At full size that would be the
corner turn's whole window, 6 GB, just when there is least to spare. Now a thread saves only 1 MiB a second from queues that flow. The price is
that a checkpoint takes as long as the tokens take through the queues: 2 to 6 s in a run that was 2 s behind.

**The first dump queues had no history.** Snapshots were kept only once a backlog was seen, which is too late for that backlog. The first two
checkpoints took 1.6 and 2.8 s, and saved up to 14 MB a worker. Now a run starts with a snapshot of everything that can be rewound.

**Moves became too cheap.** With a 1.5 s replay as its price, the balancer moved a job twice in 3 s, the second time on the load of the
replay itself. A light checkpoint now carries a move only if the balancer had already asked for one.

**A full worker threw away the part that it had asked for.** In 21 of about a million seeds, a restart failed with "no worker
delivers one of its parts". In 19 the part had arrived, but was charged like a copy, which must leave an eighth of the budget free, and the
new run had already taken more than that. A fetched part is given back before the run starts, so it may now have all the room. In one more, the
worker dropped its parts and its calls because under a sixteenth was free. That rule now waits for the run to start, though a queue
or a run that asks for the memory still gets it. Two of the 21 really lack memory: one has 825 bytes free for a part of 2,434, and in the other the
holders dropped their parts for a run that was waiting. They still fall back to the durable checkpoint, and now say why. A holder tells a
part that it dropped for memory from one that is just missing, so that the simulator still fails on the second.

## Planted bugs

Each was planted alone, and seeds were run from 0 until one failed. Without them, seeds 0 to 29,999 passed.

| bug | seed | how it showed |
| --- | --- | --- |
| a light checkpoint skips a queue's first token | 3 | a checkpoint lacks tokens |
| a rewound reader's writer is not rewound | 20 | the same |
| a bit of a restored piece is flipped | 21 | the state cannot be restored |
| unsaved output is left out | 54 | a later checkpoint is ahead of its sink |
| a light checkpoint is kept whatever the durable one has freed | 209 | the journal is trimmed |
| a rewound live source reports its present offset | 1,101 | the same |
| a durable checkpoint rewinds past the one before | 1,911 | a queue's assertion, at the restore |
| a light checkpoint is committed with no survey | 3,467 | a sink has saved what comes after a stop |

## Measurements

All are single runs of `bench/observation.py --pace 1 --spares 1 --no-balancing`, in the dev profile, on 32 Zen 5 cores that other work
kept at a load of 110 to 190. Runs at higher loads fell behind with no fault, and are left out. So these show the mechanism, and say little
about the limits. Runs of one array all saved the same bytes. "Behind" is the worst lag of a saved beam after the fault, and
"caught up" is when it was back to its usual lag, about 0.2 s.

| antennas, workers | fault | checkpoints | behind, s | caught up after, s |
| --- | --- | --- | --- | --- |
| 14, 7 | kill at block 185 | durable only, no older snapshots | 4.45 | 6.0 |
| 14, 7 | the same | light | 0.36 | 0.4 |
| 14, 7 | the leader killed, during a long verdict | light | 3.68 | 5.1 |
| 14, 7 | a worker frozen | light | 3.67 | 4.3 |
| 30, 16 | kill at block 110 | durable only, no older snapshots | 6.93 | 8.7 |
| 30, 16 | the same | light, each taking 2.6 s | 4.84 | 6.5 |

- The two rows for 30 antennas ran side by side at raised priority, as did a pair with no fault. That pair used 13.7% of 16 cores with light
  checkpoints and 13.4% without. Its parts were 2.5 MB, every 2.6 s.
- With 14 antennas a light checkpoint took a median of 90 to 126 ms, and its largest part was under 2 MB.
- `bench/skewed_recovery.py --workers 7 --rate 30000 --seconds 16` was at most 0.42 s behind after a kill. On 16 workers, at loads of 300
  or more, it fell 7 to 8 s behind and had not caught up by its end.
- **Older snapshots by themselves:** without them, the second row's light checkpoints took a median of 2.7 s, which is the wait for a
  verdict, against 0.09 s. It was 0.89 s behind after the kill, at a lower load.
- The 2.6 s with 30 antennas is that same wait, and the likely cause is placement. With 30 antennas on 16 workers of unequal
  speeds, it parts 5 forks from both their antennas and their gates. At full size it parted none, on 32 to 950 workers, and a test now checks that.
- With 400 antennas on 7 workers at a pace of 0.06, parts of 56 and 88 MB took 1.6 and 2.0 s.
- Live input and the cost to an unpaced run were not measured. An unpaced run takes no light
  checkpoints, and only saves its rewindable processes twice a second.

### On 400 one-core machines

At full size and real time the job ran at about the speed of the sky, 4 s behind, on machines that were full. Light checkpoints took 3.3 to
9.9 s, and their largest parts were 9 to 24 MB. Restarts from them took 2.4 to 3.7 s.

- The time is what a marker takes to pass 4 s of queued blocks. It shrinks only when the job catches up.
- The usual largest part, 12.6 MB, is the size of two correlators' sums. One of 24 MB fits the same two with an integration of unsaved
  visibilities. That is arithmetic: the parts were not opened.
- They ran back to back, since the period assumed 32 MiB/s of copying was cheap. It now follows the measured price of a byte, so
  that the largest part costs its worker a tenth of its time, or a twentieth while the job is behind. At 10 ns a byte, 12.6 MB gives 2.5 or 5 s.
  That rule has not been run on those machines.
- A job used to count as paced once a source had waited for the clock, which one that starts behind never does. Now its kinds are asked.

## Why parts grew in a job that was behind

After moves on 400 machines, parts grew from 22 to 80 MB and took up to 27 s. Workers now log what a part holds and which process it waited for
last. That was read on one machine, for 90 antennas on 30 workers held to two or three cores, which made 0.15 to 0.4 of real time, and for 30 antennas on 16.

| cause | how it was known | change |
| --- | --- | --- |
| Placement, and any move, may part an antenna from its fork or gate. Rewinding worked only within a shard, so the dump queue was copied | parts of 8 to 13 MB, nearly all tokens for a `gate` | a rewindable writer says so to its far readers, and they tell it how far back to go |
| A gate with under four blocks had "no backlog", though it was waiting for a verdict | the same, in each run's first checkpoint | a queue whose reader waits for another input is a backlog at any length |
| The allowance for flowing queues grew by 1 MiB a second without end, and shortened nothing | 9 MB for a `packer` after 15 s, and 250 MB in all | it stops at 1.5 MiB |
| A queue that stood for 2 s could be saved up to 64 MiB at once, so any hiccup of the job was answered with copying | read in the code: 64 MiB and the usual 12.6 MB make 80 | 4 MiB for each further second of standing |
| Older snapshots expired after 20 s. Dump queues of 76 MiB are 15 s of sky, or 25 s at 0.6 of real time, so the checkpoint then waited for the gate | read in the code; it fits the 27 s | a snapshot that a backlog needs stays for up to 120 s |

| single runs | before | after |
| --- | --- | --- |
| 90 antennas: largest part, and all parts, in steady state | 6.8 to 10.8 MB, 80 to 280 MB | 3.1 to 3.4 MB, 73 to 76 MB |
| 30 antennas on 16 workers: largest part | 7.9 to 13.1 MB | 1.8 to 3.0 MB |

The changes went in together. The last two causes were not reproduced.

**They did not get quicker, and need not.** The last process was always a dump sink, at the far end of the pipeline. A checkpoint that saves no tokens
has its sources at or before the sky that its sinks are at, so it takes as long as the sky does to cross the queues: 12 to 19 s in these runs. But when it
commits, its sinks' snapshots are new. One that was taken at once, from older snapshots of everything, would be just as far back. Only saving the queues
gains anything, and that is what a job that is behind cannot afford. Nothing waits for a light checkpoint.

**Safety does not rest on the readers' requests.** They are hints, sent twice a second when they change. A process gives an older snapshot only once every
input has a marker that is itself from an older one, and no later. Otherwise it takes a later snapshot, or a fresh one.

**Checksums for nothing.** A profile showed the gates hashing every raw block that they read past their markers, 2.3% of all CPU. The sum is only compared with
a fresh snapshot's, so it is now left out after an older one.

## A kill at 60% of the top rate

`bench/kills.sh` measures the top rate and then kills a worker. One kill of each three falls in a long verdict, and one hits the leader. The third row's runs agree in their bytes,
and all others were checked against runs with no fault.
Cells give how far each run fell behind its usual lag, and the longest time until it was within 1.5 s again. The aims are 3.5 s and 10 s.

| build, machine | job | 16 workers | 70 workers |
| --- | --- | --- | --- |
| with neither light checkpoints nor older snapshots; release, 32 idle cores | 100 and 200 antennas | 2.4, 3.0, 2.8 s; 4.6 s | 5.3, 5.2, 5.2 s; 8.9 s, and one run ended first |
| the same | skewed traffic | 0.23, 0.24, 0.26 s | 0.58, 0.34, 0.51 s |
| **with both**; release, another 32 idle cores, at like paces | 100 and 200 antennas | 1.7, 1.7, 1.0 s; 2.2 s | 2.4, 1.9, 2.4 s; 4.0 s |
| with both; dev profile, 8 cores of a machine at a load of 65 to 115 | 24 antennas | 2.3, 0.34, 1.6 s; 3.1 s | 8.9, 1.5, 1.5 s; 2.1 s, and the first run never caught up |
| the same | skewed traffic | 0.31, 0.20 s | 0.78 s |

The slowest 1% of the third row's beams took up to 2.0 and 3.2 s. The loaded runs cannot be compared with the others. The run of 8.9 s was 2.4 s behind before its kill, so its load had probably changed since the top rate was taken, but that was not shown.

**The cost with no fault misses 10%.** The full array on 32 workers at a pace of 0.2, for 24 blocks, used 69.1 and 65.6% of the cores with light checkpoints, and 56.4 to 63.3% in six runs
without, on another machine. That is 10 and 16% above their median, and most of it is system time, which was not profiled. The runs are short, and at that pace each second of sky has five times its
usual checkpoints. The cost to an unpaced run was not measured: six runs of one binary made 57 to 74 MB/s a core, so 3% will take many runs to see.

## What a restart costs

The full array on 100 workers of one machine, at a pace so low that it was idle, in the dev profile and at a load of 90. A kill paused it for 1.4 s. It cost the median worker
0.02 s of CPU, and the leader 0.45 s. That is mostly planning the queues again, and over a quarter of the leader's profile is choosing their sizes. Nothing was changed.
Keeping the plans of workers whose shares have not changed is the next step.

## Ten deaths at once

| copies | a part is lost with its copies, for ten of 400 | bytes sent |
| --- | --- | --- |
| pairs | 1 in 9 | once |
| groups of three | 1 in 700 | twice |
| all on 24 spares | 1 in 5 | once, and no busy worker receives any |
| **two pairings by turns, keeping two checkpoints** | the last one 1 in 9, and both 1 in 75 | once |

The first and last rows are drawn in a test, and the others are sums. Bytes are the whole cost on real machines, so the last was built. Its price is a third part in
memory, and a replay that is one period longer one time in nine.

## Not done

- A rewound writer's replay is not compared by checksum, since its readers had passed the snapshot before they could know to sum.
- Nothing is copied incrementally: a standing backlog that cannot be rewound, or output that a slow store has yet to take, is sent again each time.
- A durable checkpoint is still taken four times a second for a small job, which makes its light ones mostly redundant.
- Replaying only what was lost was not built. It is worth trying only if catching up is what misses a target on separate machines.
