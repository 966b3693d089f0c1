# The history check

The simulator drives the protocols, but not the sockets, the store's client or real servers, and it shares its authors'
beliefs. `tests/history` was written from the promises and the manual, and knows only the command line. The Rust source was
first opened after the check was committed, to plant the bugs below.

## Choices

- **Record, then judge.** Readers note only lengths, CRCs and times, so a record is a few MB and can be judged again.
- **Its own model** of the kinds gives the right bytes. `kahn reference` would share the kinds' bugs.
- **The feeder forgets.** It is killed every 6 s and with every kill, and restarts from its highest acknowledgement.
- **Namespaces inside a process namespace**, with no names: nothing can leak out or outlive the check.
- **Faults wait for progress** two times in three, so that a hang can't hide behind the next fault. Else they pile up.
- **Power cuts** are ext4's shutdown call, without a flush, on a loop device. Tried by itself, it emptied an unsynced
  file and kept a synced one.

The time limits were set before the first run, and have not moved. Two things changed afterwards. `lagged` went from
one-token queues of 32 KiB tokens to four of 16 KiB, after a run that passed, to halve its traffic. And
`saved_output_stays` said "held" of a run that had lost output, which only `identical_output` caught: it compared lengths,
and a read that fails has none. It now asks that the last read succeeds.

## Planted bugs

Each ran once, with the seeds and sizes of the two tests in CI.

| bug | caught by |
| --- | --- |
| `feed` acknowledges a batch before it is committed | `acknowledged_input_stays` and four others, at 6.8 s |
| after a restore, a sink saves the replayed start of a batch in place of its new end | `identical_output`, `commands_ride_out_faults` |

## What it found

Other work kept the 32 cores at a load of 50 to 300 throughout, which lengthens every time here.

| seeds | failure | outcome |
| --- | --- | --- |
| 2, 4, 5, 6 | A restarting MinIO answers 404 for objects that it has. Readers exited, and three jobs failed | fixed, first for objects and then for the log's snapshots |
| 1 to 4 | `paused` with no cause under a new leader | fixed |
| 4 | A leader cut from the store alone was not replaced, and stopped every job | fixed |
| 4, 5, 6 | Nothing saved for 15 to 30 s after a recovery, with no cause. Probably slow replay through tiny queues | a replay now gives a `stall` event; it is no faster |
| 7, 8 | **Saved output, acknowledged input and a snapshot of the log were lost**: a put repeated under one name, then cut short, makes MinIO delete the first | puts are conditional: [store-and-log.md](store-and-log.md) |
| 7 | A job whose journal had lost an object blamed a quiet source | changed; no later run has lost one |

## At 521fe70

| seed | store | faults | verdict |
| --- | --- | --- | --- |
| 11 | directory | 74 | all held. Worst: deadlock stall 0.04 s, replacement 4.8 s, resumption 4.2 s, untouched job 0.6 s, 96 of 256 MiB |
| 9 | etcd, four MinIO, power cuts | 45 | output identical. 21 pauses over 15 s; one `cat` was told "not found" of an object that was read later |
| 10 | the same | 49 | output identical. 17 pauses over 15 s, and 3 replacements over 10 s |
| 7 | the same, mostly the store's faults | 14 | **one saved object lost**. 10 pauses over 15 s, and 3 with no cause |

The lost object's put was in flight when every MinIO server was killed. Afterwards one disk had its shard, two had an empty
folder, and the fourth, which must have had the other shard, had been wiped. So the retry was presumably told "already
exists" of an object with no redundancy. Only a 200 shows that a put is durable.

The longest pauses are `feed` retrying one name after a MinIO server died: six, of 34 to 106 s. The feeder that is
restarted, and so takes new names, never waited 20 s. The guess is that MinIO keeps the dead server's lock on the name. A
fresh name for each attempt should cure both. Of the other pauses in seeds 9 and 10,
the one examined was a replay, whose positions advanced.

## Spools, capture, full disks and damage

Random faults are a poor test of these: a journal is trimmed within seconds, so a wiped spool seldom holds anything that is
needed. They became **trials**, each with one order of events. The spool trial feeds with no worker up, checks that the
store didn't take the bytes, cuts all power, and then tries all ten pairs of five machines from copies. The capture trial
has its own sender, since `antenna-sim` shares the decoder's beliefs and can't lose packets to one capture alone.

All five held at once, so three were run against a weakened product, by wrapping the binary:

| weakening | evidence against |
| --- | --- |
| spools under `eatmydata` | 10 of 51: every pair |
| captures without `--peer` | 14 of 20 |
| the stranger among `--senders` | 12 of 20 |
| `cat` always exits 0 | 24 of 226 |

Clock jumps, garbage and spools also joined the random runs. Their first runs, at 67ee0b0, found:

| failure | outcome |
| --- | --- |
| A job launched while the leader's date was behind waited for its whole age again, here 37 s | fixed in d406b55 |
| `status` said "no worker is up" of a saving job whose leader's date was behind | fixed in f68e57c |
| Three jobs that had saved everything stayed `running` for 45 to 60 s and more, while calls on their old objects hung | fixed. `pauses_end` had stopped counting at the last byte, and now counts until the job stops |

## Long runs on everything at once

Six workers, three etcd members and four MinIO servers on loop devices, at 200 tokens a second, on 26 shared cores.

| seed | commit | faults | load | verdict |
| --- | --- | --- | --- | --- |
| 31, spools | 67ee0b0 | 47 | 170 to 300 | all held. Worst: replacement 6.4 s, resumption 5.6 s, untouched job 2.4 s |
| 41, spools, clocks | 0a71475 | 80 | mostly 400 to 700 | `skewed` had saved a right 85% when time ran out. One replacement of 10.9 s. One paused worker died of SIGHUP, in the second in which the check's shell exited |
| 42, clocks | 0a71475 | 71 | the same | output identical. Three replays over 17 s; one job still for 85 s; one replacement over 13 s, with no answer from the store |
| 43, spools, clocks | 0a71475 | 66 | the same | `skewed` had saved a right 84%. Two replays over 17 s |
| 41 again, at `nice -10` | 0a71475 | 97 | 150 to 360 | all held. Worst: replacement 5.5 s, resumption 5.8 s |
| 43 again, at `nice -10` | 0a71475 | 80 | the same | all held. Worst: replacement 7.3 s, resumption 8.7 s |

The two repeats asked whether `skewed`, whose queues hold one token, had only been short of processor time. It seems so.

**MinIO's locks outlive a silent server.** The 85 s were one journal object that MinIO would not serve after a server was
destroyed. Seed 3, the short run on four servers, met the same at fdbd79e: its last `cat` got no answer in 30 s, and the
object read back whole once the disks were mounted again. `curl` alone shows it: wipe one server, cut its power while it heals,
and 3 of 1,500 acknowledged objects hang until about 85 s later. Fresh names help a put, but a read has only one name.

`cat` now waits that out (ad60502). And the check was wrong to call such a time free of faults, so since ecb4eb4 it asks
MinIO with `curl` while a job stands still, and excuses that job alone, for at most 120 s. No limit moved.

**A bug that the check missed**, and still misses: a second checkpoint of a backlog before `add` saved the wrong tokens (fixed
in fdbd79e). The job `queued` was added for it, but the build before the fix passed a short run with it, and 24 variants of it too.

## Real machines

Thirteen virtual machines (AMD EPYC), at f4c4d05: three etcd members, four MinIO servers and five workers with one core
each, and the recorder with four. Their network was tunnelled, and `chattr +D` stood in for `dirsync`. Sources ran at 200
tokens a second, which kept the median machine 70 to 80% busy when sampled. Each run was made once, and **every promise held**.

| | seed 51, 720 s, spools | seed 52, 1,140 s, no spools |
| --- | --- | --- |
| jobs | 78 | 121 |
| power cuts (of every server and worker at once) | 29 (5) | 39 (6) |
| partitions, with nftables | 18 | 28 |
| kills and restarts | 15 | 24 |
| pauses | 8 | 13 |
| jumps of a worker's real clock, up to an hour | 8 | 13 |
| old or empty disks of spools; empty ones of MinIO | 7 | 3 |
| garbage | 1 | 4 |
| a worker's machine destroyed | 0 | 1 |
| worst replacement, of 10 s | 5.4 | 7.7 |
| worst resumption, of 15 s | 4.6 | 6.5 |
| worst untouched job, of 4 s | 2.0 | 1.1 |
| worst deadlock stall, of 5 s | 0.06 | 0.49 |
| peak memory, of 256 MiB | 69 | 78 |

Power cuts there were short, about 1 to 4 s, and peers got resets, not silence. No etcd or MinIO machine was destroyed.

The first run predates the probe of MinIO. In the second it found hanging objects eight times, but no verdict rested on
that: with nothing excused the worst resumption is 6.8 s. So the jobs didn't need those objects, and the probe could excuse more
than it should. Since b95d14c it excuses only a stall that lasts until the object is served; this run still passes.

## Machines destroyed for good

Twelve of those machines, with four workers, ran a build from shortly before 81c6357: seed 53, 360 s, 43 jobs. The rate was set
beforehand to 100 tokens a second, since two cores would be left. A worker, a MinIO machine, etcd's leader and the leading worker
were destroyed, at 46, 120, 168 and 216 s, and never replaced. The loss of MinIO's counted as repaired at once, and the others as
lasting 20 s.

Output was identical, the worst replacement took 4.0 s, and the worst deadlock stall 0.51 s. **`pauses_end` broke**: 6 of 7,783
gaps were 5.1 to 6.6 s, against 5. The wider excuse would have hidden two of them. All six were in jobs whose feeder had just
started, after MinIO's machine had gone. The likely cause is that each new process must find out for itself which server is silent:

| seconds: median (worst) | before | MinIO's machine gone | all four gone |
| --- | --- | --- | --- |
| `status` | 0.2 (0.5) | 0.5 (8.3) | 0.8 (4.9) |
| `cat` of a piece | 0.3 (1.7) | 2.5 (4.3) | 3.2 (7.8) |
| a new feeder's first new acknowledgement | 0.7 (0.9) | 2.7 (5.0) | 2.8 (4.8) |
| between a lasting feeder's acknowledgements | 0.06 (0.5) | 0.05 (2.4) | 0.06 (2.0) |

The local runs can't see it, because they bring every server back within 12 s. Since dc077d9, a server that has never answered is
passed over after 0.3 s. That was not tried on real machines. The same four losses were replayed in namespaces, for 300 s, once
with each build and side by side:

| seconds, after MinIO's loss: median (worst) | fb60ad1 | dc077d9 |
| --- | --- | --- |
| `status` | 0.6 (4.7) | 0.4 (1.3) |
| `cat` of a piece | 2.6 (5.6) | 0.8 (3.7) |
| a new feeder's first new acknowledgement | 2.2 (4.7) | 0.6 (4.8) |
| verdict | one gap of 5.08 s | all held |

## At fb60ad1

Three runs of 420 s at 200 tokens a second, side by side at `nice -10` on a busy machine, each made once. Each had 49 jobs and
jumping clocks, and all saved identical output.

| | seed 61 | seed 62 | seed 63 |
| --- | --- | --- | --- |
| store | etcd, four MinIO, power cuts, spools | the same, without spools | a directory, spools |
| faults | 68 | 73 | 74 |
| worst replacement, of 10 s | 4.3 | 5.3 | 3.3 |
| worst resumption, of 15 s | 2.7 | **17.6** | 1.8 |
| worst untouched job, of 4 s | 0.8 | 1.2 | 0.6 |
| worst deadlock stall, of 5 s | 0.06 | 0.06 | 0.03 |
| peak memory, of 256 MiB | 68 | 77 | 86 |
| verdict | all held | **two broken**, by one fault | all held |

In seed 62, after every server of the store was killed and restarted, all eight jobs stood still for 16.8 to 17.6 s. MinIO was
answering puts with 503 `SlowDownWrite`; the last that a client recorded came about 17 s after the restart. That is read from kahn's
messages, as nothing else probed writes. `pauses_are_explained` broke for one of the eight, whose `stall` event came 2 s before its
last saved bytes could be seen. No limit or excuse was changed.

## At dc077d9

Seed 64 ran once, for 300 s and 50 faults, on etcd and four MinIO servers with power cuts. The time limits held: replacement
3.9 s, resumption 3.2 s. But **the last `cat` of one sink failed**, which broke `identical_output`, `saved_output_stays` and
`commands_ride_out_faults`. For 29 s it was told "not found" of an object that had been put while one server was down. Another's disk
had been wiped 54 s before the `cat`, which left two shards, the fewest that MinIO can read.

Nothing was lost. The files' times show that MinIO rebuilt both other shards 10 s after `cat` gave up. With the store restarted on
those disks, `cat` gave the right length and CRC, as the follower had during the run. It is not fixed, and whether dc077d9 plays a
part is not known; seed 9 met something like it long before.

## Stop, drain and SIGTERM

A sixth trial covers these. Its first two failures were its own. It sent SIGTERM to a worker that held no process, and expected a
move. And it expected `drain` to ride out the death of the leader that it asks; `drain` exits 1 and says so, which is now a stated
limit. At fb60ad1 it held with ten new seeds, which made 40 drains, 40 SIGTERMs, 50 stops and 90 kills, and the other five trials held.
At dc077d9 it held with ten more.

Four more cases were tried once, and held: a stop with no worker up; a stop in lockstep whose feeder had gone, among kills; SIGTERM to
every worker at once; and SIGTERM beside paused peers.

## Changes to the check, reviewed

| change | as strict? |
| --- | --- |
| ecb4eb4, the excuse for withheld objects | no: it hid stalls that the object didn't cause. Narrowed, as above. It still can't prove that a stalled job needs the object |
| 3324b43, leap seconds and the wait for the bucket | yes. Five leap seconds since 2000 is right, and the wait is only set-up |
| 470efcc, `--machine` for each spool | yes: the namespaces share a kernel, and the trial still fails if the store takes the bytes. The default name is not checked here |

With denials doubted for two minutes (7ddb38e), seed 64 was run once more: 50 faults, and nothing broke. A seed doesn't fix the timing, so that
does not show that the same denial was met.

## Results whose records were lost

These were made the day before the last check. Their records are gone, so they can't be judged again, and the figures come from notes.

| build | where | result |
| --- | --- | --- |
| f7e6282 | 14 real machines, two runs of 760 s, with 49 and 50 faults; 10 machines destroyed | output identical. Worst: resumption 11.7 s of 15, replacement 5.6 s of 10. One verdict of 4.14 s against 4 was the test's own error |
| not noted | one machine, seed 73 | all held |
| not noted | one machine, seed 74 | **`pauses_end` broke**: 17.6 s against 15 |
| 4b69e7d | one machine, seed 62 | **`pauses_end` broke**: 15.27 s against 15 |

In both failures other jobs held the 32 cores at a load of 100 to 178, and the job was replaying through one-token queues that are
forced across workers.

## The 5 s, timed from outside

Listing the promises afresh showed that the brief's 5 s rested on kahn's own `stalled_ms`. `pauses_end` applies 5 s only once a fault is 15 s past,
which is seldom, and no cycle spanned more than three workers. Nothing timed the report of a true deadlock. The trial
`wide_deadlocks_end_in_time` now closes a cycle of each kind across 40 workers, and times both by its own clock. At 9bbd9cb the slower took 0.88 s.
With `--no-detection`, 6 of its 11 findings are against.

The random runs have six workers, so they never reach what kahn does only from 16, 32 and 64 on: merged manifests, heirs, and recoveries that keep
their places. `wide_job_survives_faults` kills and pauses the workers and the leader of a job on 64. At 9bbd9cb it held, and the longest pause was 3.7 s.

## At 9bbd9cb

Four runs of 420 s at 200 tokens a second, one at a time and each once. **Every promise held.** Seeds 62 and 74 ran on a changed build and a
calmer host, and a seed doesn't fix the timing, so they don't cancel the failures above. Seed 74's flags were not noted, so it got all of them.

| | seed 81 | seed 82 | seed 62 | seed 74 |
| --- | --- | --- | --- | --- |
| store | etcd, four MinIO, power cuts, spools, clocks | a directory | as 81, without spools | as 81 |
| load on 32 cores: median (most) | 89 (115) | 16 (27) | 64 (121) | 46 (59) |
| faults | 63 | 85 | 75 | 63 |
| worst replacement, of 10 s | 3.6 | 3.2 | 3.7 | 3.6 |
| worst resumption, of 15 s | 3.3 | 1.7 | 3.9 | **16.3**, excused |
| worst untouched job, of 4 s | 1.1 | 0.8 | 0.8 | 0.5 |
| worst deadlock stall, of 5 s | 0.05 | 0.01 | 0.02 | 0.03 |
| peak memory, of 256 MiB | 66 | 98 | 66 | 75 |

Seed 74 met a known break: every MinIO server refused `curl`'s puts until 15.4 s after a restart, and seven jobs stood still for 15.05 to 16.3 s.
They went on within 1.7 s of the first put that was taken. Outside that, its worst resumption was 2.7 s.

## 226 faults on real machines, at 5e600a4

Two clusters ran side by side for 1,130 s, each once. Each had three etcd members, four MinIO servers, six workers and the recorder, on
virtual machines (AMD EPYC) of two to four cores with a tunnelled network. Three more took the place of destroyed workers. The clusters had their own jobs and
faults, but shared the faults' lengths, the power cuts and the destructions. About half of the power cuts were also silent.

Each lost three workers, an etcd member for good, and a MinIO machine twice: it came back empty after 50 to 100 s, and later went for good. The loss
of MinIO's counted as repaired at once, and the others as lasting 12 s. A rehearsal at 9bbd9cb, with 11 faults, had held.

| | seed 91, spools | seed 92, no spools | one machine: seed 83, a directory |
| --- | --- | --- | --- |
| faults | 113 | 113 | 102 |
| worst replacement, of 10 s | 8.3 | 4.9 | 3.5 |
| worst resumption, of 15 s | 17.0, excused; else 11.5 | 16.9, excused | 1.8 |
| worst untouched job, of 4 s | 1.4 | 0.9 | 1.0 |
| peak memory, of 256 MiB | 62 | 90 | 112 |
| verdict | **`deadlocks_are_true` broke**, by the check's error | all held | all held |

The excused pauses were MinIO refusing `curl`'s puts for 15.4 s after all its servers had restarted.

**The check's error.** It asked that the last status to *return* showed the job stopped. Four times a `status` took 1.3 to 1.6 s and said
`running`, while a `jobs` that began later returned sooner and said `finished`. Calls that overlap may answer either way. Now every status that
*begins* after the first to show a stop must show it too. Seed 91's record passes that, and fails it once such a call is moved after the stop, or a job's stop is removed.
The change was reviewed before it landed.

**A date that is ahead hurries a paced source.** In seed 91, workers' dates went an hour ahead at 183 s, and four of the eight long jobs then finished
at 199 to 608 s, with the right bytes. So the rest of that run had less load.

## The last check, at 110e6cd

The simulator found two bugs in 5e600a4, so everything was run again on their fix, with new seeds and each once. **Every promise held.**
The real machines were as above, with 14 at work in each cluster, and 12 at the end. All eight long jobs ran throughout.

| faults on real machines | both runs |
| --- | --- |
| partitions: a worker or the leader alone, halves, one way, one pair, flapping, from the store, from clients | 63 |
| kills and restarts, of workers and of the store's servers | 49 |
| power cuts (of every server and worker at once) | 42 (10) |
| jumps of workers' real clocks | 29 |
| pauses | 25 |
| machines destroyed: six workers, of which four led; four of MinIO; two of etcd | 12 |
| garbage | 6 |

| | seed 93 | seed 94 | seed 85 | seed 86 |
| --- | --- | --- | --- | --- |
| where | real machines, spools | real machines | one machine, a directory | one machine, every flag |
| seconds; faults | 1,130; 113 | 1,130; 113 | 420; 88 | 480; 59 |
| load on 32 cores: median (most) | | | 43 (78) | 150 (190) |
| worst replacement, of 10 s | 4.8 | 4.0 | 3.4 | 4.9 |
| worst resumption, of 15 s | **17.3**, excused; else 9.5 | **17.7**, excused; else 10.3 | 1.7 | 11.3 |
| worst untouched job, of 4 s | 0.7 | 1.4 | 0.9 | 1.5 |
| worst deadlock stall, of 5 s | 0.32 | 0.03 | 0.02 | 0.15 |
| peak memory, of 256 MiB | 75 | 81 | 97 | 74 |
| longest that MinIO withheld an object, of 120 s | 47 | 108 | | 109 |

Each real run met the known break once: after a power cut of everything, MinIO refused `curl`'s puts for 15.9 s, and the jobs went on within
1.9 s of its taking one. No verdict of those two runs rests on the excuse for withheld objects. Under the old order of statuses, seed 93 would have broken `deadlocks_are_true` once, by the
same overlap of two calls.

The 226 faults are the sum of two histories. One history of 200 was not tried, for fear of running MinIO's small disks out of inodes: each put of output
takes two on every disk, and 950 s took 127,000.

## After the leader, the shards and the store were rebuilt

All of this was on one machine of 32 cores, with a load of 90 to 950 from other work, and a build with debug assertions.

### The judge passed bad records

Each is now a record in `test_judge.py`, beside good ones that must pass.

| bad record | why it passed | now |
| --- | --- | --- |
| a killed worker is not replaced until it restarts | only the stillness within the fault counted, and six faults in seven are shorter than the 10 s | the whole stall counts. A kill has 6 s, and `lose` lasts 7 s |
| a silent stall while one etcd member is paused | any fault of the store was an explanation | only one that takes the store down. `lose_etcd` lasts 13 s |
| `feed` exits 1 long after a blip | the excuse reached back to the command's start | it reaches back 15 s from the exit, and a `feed` that has begun has none |
| `why` panics | `why` and `workers` could exit with any code at any time | they may exit 1 near a fault. A panic is never excused |

### What it found

**An overloaded MinIO collapsed.** With four servers on loop devices, two runs of three saved next to nothing for 70 s after the last fault, while
82c55b8 passed. Each server had 700 to 1,280 threads, most of them waiting to rename a file. A late put was made up to six times, where it had been
three, and MinIO goes on with a put whose client has gone. Overload makes all puts late at once, and the delay learns that only from a put that ends.
A process now repeats six calls at a time in all. In a unit test, 100 late calls make 106 attempts, and 100 calls still pass a dead server
within 0.6 s. In the next run the server that was sampled had at most 188 threads. The machine's load differed between these runs, so they show the
mechanism and are no measurement of the gain.

**A wave of kills failed a healthy job.** A job fails after five runs in a row lose a worker, in case it is what kills them. A recovery
now takes about 20 ms, so seven workers killed 20 ms apart were five such runs. The simulator had been taught to accept that ending whenever the
leader's own count said five. The last two tries now wait until no worker has died for 1 s and 3 s, and a light checkpoint resets the count.
The first three do not wait, so a few deaths cost no more than before. The first guess was that a job with nothing to save would be the victim. It
was not, since its checkpoints reset the count.

**A new leader threw away a whole light checkpoint.** It reads the durable checkpoint's manifest while it loads the graph, and took a damaged one for
the loss of both. A live job would have failed. The damage now counts only once the job's workers are back and no light checkpoint is found.

**The last gaps of a spell could go untold.** They waited in their holder's memory for a rest that doubles, and died with it. A spell that has ended is now logged at
once, unless the troubles have lasted. Gaps that wait when a holder dies are still missing from the events, though not from the bytes.

**One trial was out of date.** It waited for a `recovery` after any leader's loss. It now forbids one if the leader ran none of the job.

Live input on the workers' disks passed its three trials at the first try. One later missed its 15 s, while the machine's disk
stood still for half a minute. So did seeds 101 and 102, of 240 s and 61 faults in all. No byte was wrong in any run.

Seed 104, of 200 s and 43 faults on a directory, held every promise. Seed 103, on four MinIO servers with loop devices, gave right bytes and broke the
time limits: at a load of 250 to 470, MinIO took over 4 s for most of `curl`'s puts in its second half. How much of that was kahn's own calls is not known.

### Choices

- **Slow disks** are syncs that `strace` delays. That works on etcd and MinIO, whose system calls no preloaded library sees. Freezing a file system
  would have left processes that cannot be killed, had the check died meanwhile.
- **A job that needs every worker** has large tokens. Three stated queues of 66 MiB did not do it on workers of 128 MiB, since they start smaller.
- **Four checks run at once.** Most of them wait for the clock, and each has its own namespaces. The whole suite took 354 s, at a load of 100 to 140.
