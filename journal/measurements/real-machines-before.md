# Separate machines, up to 82c55b8

These figures are of 82c55b8 or earlier. [Real machines](real-machines.md) says what the runs taught, and
[performance](../../docs/performance.md#separate-machines) has the present figures. Machine A is 32 virtual cores of a Zen 4 EPYC.

[`bench/fleet`](../../bench/fleet/README.md), one run each. Every worker has a virtual machine with one core of a Zen 5 EPYC, and runs
with `--memory 2GiB` and TLS. The store is three etcd and 40 MinIO machines of two cores (erasure sets of 3 + 1, synced
directories). Nothing was moved for load, as is the default from 64 workers up. CPU and memory are read from `/proc` every 4 s.

These machines' traffic goes through tunnels that run on their own core, so the tunnels, the kernel and the host take two to three times
as much CPU as kahn. Their speed also varies by a factor of two, between machines and over time. The fourth column is of 9bbd9cb, with
`--seed 53`. The others are of an earlier build on other hosts, so the columns don't show what the code gained.

| workers | 25 | 100 | 400 | 400, 9bbd9cb | 940 |
| --- | --- | --- | --- | --- | --- |
| antennas | 75 | 300 | 1,200 | 1,200 | 1,200 |
| pace, and seconds of sky | 1, 60 | 1, 60 | 1, 604 | 2, 480 | 0.6, 60 |
| antenna MB/s | 375 | 1,500 | 6,000 | 12,000 | 3,600 |
| MB/s for each worker's core, without spares | 15 | 15 | 15 | 30 | 3.8 |
| sources' lag: longest, and at the end | 0.3, 0.1 s | 4.4, 0.5 s | 2.7, 0.01 s | 1.9, 0.2 s | 1.0, 0.01 s until a kill |
| cores that the workers used | 2.9 | 12 | 56 | 56 | 40 |
| cores that their machines used | 11 | 49 | 177 | 169 | 149 |
| the busiest machine | 71% | 85% | 69% | 67% | 68% |
| most memory of a worker | 268 MiB | 383 MiB | 633 MiB | 651 MiB | 403 MiB |
| the leader, a spare, in cores | | | 0.12 | 0.04 | 0.12 |
| cores that MinIO used, and its machines | | | 11, 31 | 7.5, 19 | 11, 31 |
| deadlock stalls: median, longest | 12, 39 ms | 27, 59 ms | 29, 99 ms | 7, 39 ms | 26, 109 ms |
| running again after a kill | | | 0.7 s | 0.6 s, at a pace of 1 | 3.1 s |

The runs of 400 saved 140 and 112 GB, with no recovery. With its 24 spares counted, the second made 28 MB/s for each core. The 940 saved the
same bytes as 32 workers on A, and no healthy one was given up; they did not catch up after their kill, and their loads are those before it.
The two small runs shared their store and leader with another job.

**Twice real time held for four minutes, and is not assured.** Unpaced, those 400 made 1.99 times real time at first, and about 1.0
a quarter of an hour later, when a few machines had slowed to half their speed. The slowest sets the pace, and a job this large is not
moved off it. One of those later runs had a recovery that no fault caused, when one worker's put went unanswered.

| fault, on 400 workers at real time (9bbd9cb) | all running again after | greatest lag | under 1 s again after |
| --- | --- | --- | --- |
| the leader killed | 1.7 s | 5.6 s | 10 s |
| a worker killed | 0.6 s | 24 s | 27 s |
| a worker frozen for 10 s | 3.6 s | 16 s | 19 s |
| a machine destroyed | 3 s of silence, and 1.8 s | 21 s | 42 s |
| ten workers killed at once | 1.5 s | 4.8 s | 7 s |
| 20 machines cut off for 30 s | 3 s of silence, and 1.4 s | 18 s | 53 s |
| the next leader killed | 2.5 s | 7.4 s | 25 s |
| the one after that frozen for 10 s | 4.4 s | 8.0 s | 17 s |

All eight fell in one run of 480 s, each once the last was made good. It had no other recovery, and saved the same bytes as the run without
faults. The guards of 3 s, and 6 s for a silent failure, are met. The aim of catching up in 15 s is **missed** six times in eight: the job replays
from its last checkpoint, at 1.3 to 1.9 times real time. Its longest deadlock stall was 118 ms.

**Unlike machines,** on 25 workers and four MinIO machines (9bbd9cb, `--seed 53`). Each run saved the same bytes as the others of its size.

| case | result |
| --- | --- |
| AVX-512, AVX2 and portable workers in one job, 75 antennas at real time | measured as 0.96, 0.60 and 0.10; lag under 0.02 s |
| a busy loop on 12 machines, 300 antennas, unpaced, two runs each | measured as 0.50; 1,006 and 1,059 MB/s, against 857 and 872 if the loops start too late to be measured |
| the same with 75 antennas | no gain: 774 and 826, against 815 and 754 |
| 13 workers join 12, and then the 12 are drained, at real time | four pauses of 0.3 to 0.6 s; lag at most 5.7 s |
| a kill among 20 workers, at real time | behind for 9 to 12 s with `--no-balancing`. By default it was 15 s or more, since measured costs mislead on these machines |

**Live input** (the earlier build). 100 machines sent 300 antennas (1.5 GB/s) over UDP for 30 s, to 200 capture machines and 350 spools. With two
capture machines destroyed meanwhile, there was no gap. The slowest stream was durable about 4 s late, and 150 workers finished
some 25 s after the last sample. With 120 spools, the slowest stream fell 20 s behind.
