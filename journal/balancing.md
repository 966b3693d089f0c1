# Balancing a running job

## The problem

Declared costs say nothing of traffic. `bench/skew.py` switches one stream among 256 like branches by Zipf's law, and ranks them
afresh in each phase. The hottest branch takes 16% of the work, which is 2.6 of 16 threads, so it must also be cut.

## A move is a rollback

Moving one live process would touch credit, markers and probes at both ends of each of its channels, and every proof that
they rest on. A restart from a checkpoint needs no new protocol, and the simulator's checks cover it as they stand. For 13,500
processes the pause is 20 to 130 ms. So the whole job is placed again, with measured costs in the place of declared ones.

What a move loses is the work since its checkpoint began. With 36 GB in the dump queues, nothing of that is written or read:
the checkpoint waits for the gates to read up to their markers, and the restarted job makes the backlog again. That is 2 to 6 s
of sky. The leader knows only the upper bound, the checkpoint's whole duration, and charges that. So a full-size observation
that is 10% out of balance is moved after two or three minutes, and a light job after half a second.

Holding the sources after their cut would lose nothing, but the gates' verdicts need later samples, so it would end in writing
the backlog. A move without a rollback would keep the backlog where it is and move only stateless stages; it was not built.

## When

Nobody knows how long a skew will last, so this is the problem of renting or buying: move once the imbalance has cost what the
move will. Each move doubles the next one's price, and time in balance undoes that. On an overloaded machine, where times by
the clock mean little, that keeps moves rare.

## Slow machine or heavy process?

A process on a slow machine looks heavy. Placing afresh by that measure sends it elsewhere with too much room, and gives the slow
machine a full share again. So processes of one kind and declared cost are compared by time for each firing, across three or more
workers, and what they have in common on a worker is put down to the worker. Only firings of 50 µs or more count. A kind whose
firings cost more on some data is misread; the doubling limits the harm.

## What went wrong on the way

These were on six cores of a busy machine, so only large differences mean anything.

| first attempt | what it gave | now |
| --- | --- | --- |
| A move waited for an ordinary checkpoint | Queues of 8-byte tokens stood for seconds of work, so each checkpoint used up its 1 s of patience, and the first move came after 3 s | An urgent checkpoint saves a small backlog at once: 10 to 50 ms |
| Each branch's queue held 512 KiB (before d2aab81) | 16 million tokens in all. Work reached the threads in bursts seconds apart, a window showed one branch as all of the load, and there were 12 moves in 17 s | A writer's ports share 262,144 tokens, with at least 2,048 each: 4 or 5 moves for three phases |
| An imbalance that could not be mended was left alone for 30 s (before bc6f56c) | The next change of hot branches went unnoticed for 11 s | 20 times the price of a move |
| A stopped run's pages stayed with their thread for up to a second | A worker of 64 MiB reached 73 MiB, in 6 of 120 runs of a memory test | They are let go at once, and no move restores a backlog over a sixteenth of a worker's memory: 1 of 144 still passed the cap, in an urgent checkpoint, so those now save at most a 32nd at once (0 of 96) |

Switching tokens of 1 KiB (`--input-size 1024`) gave over 100% of the even load's throughput, but only because the even load became
a third slower. The benchmark keeps 8 bytes, where the even load is fastest.

## What it reaches

The aim was 85% of the even load's throughput. **It is missed.** At bc6f56c, on an idle machine of 32 virtual Zen 3 cores, with three
phases, three runs each:

| shape | even, GB/s | skewed, GB/s | part | CPU-seconds, even and skewed |
| --- | --- | --- | --- | --- |
| one worker of 16 threads | 487, 498, 499 | 285, 292, 275 | 58.5, 58.6, 55.1% | 277 to 292; 321 to 336 |
| 8 workers of one thread | 308, 300, 325 | 211, 211, 205 | 68.4, 70.5, 63.1% | 119 to 130; 166 to 172 |

The two rows lose it differently. Across workers the threads stay 90% busy, but the work takes 35% more CPU. On 16 threads it takes
17% more, and the threads are only 60% busy, although a move follows most changes of phase within a second or so. So it is the placement
after a move that falls short, and not the delay.

A later profile of 8 workers, on a busy Zen 4, shows where the extra CPU goes. The additions were about half of the even load's samples and 29% of the
skewed one's. The kernel rose from 7% to 25%, over half of it in waking and switching threads, and firing's own overhead from 7% to 12%. So it is small
batches and wake-ups at the cuts, more than copying. The rest is a guess. The hottest branch must be cut on both shapes, and every
16 KiB token then crosses a socket or a cache. That crossing is probably dearer than placement assumes, which would leave a piece of
the hot chain as the bottleneck while the model sees nothing to gain. Cold branches also fire on single tokens, not on bursts. On six
threads, where no branch need be cut, the part was 76 to 88% in one worker and 81 to 103% across six, on a busy machine. The next step
is to measure each crossing, and to mend the present placement instead of making a new one.

The even load is not always left alone. Its branches end at different times, which draws one or two moves in the last second. On 16
threads there were also one to three moves of about 0.1 s in the middle of the run.

A full-size observation on 24 workers of a busy machine, with one killed half-way, drew no move. The recovery now places by measured
costs, and the model now counts the sockets, but whether 31 workers are better balanced for that was not measured. The earlier
74.7 MB/s per core, against 101 and 122 without a kill, also includes a replay and counts the dead worker's core.

## Pinned shards and moves, against work stealing

Stealing (7c5b239, removed in e51b6a8) gave each thread four shards, and let a thread with nothing to do take another's. A shard is the
smallest thing that can be stolen, since its processes share queues without locks. Moves were off. Runs alternated, at bc6f56c.

| work | neither | pinned, with moves | stealing |
| --- | --- | --- | --- |
| skewed, 16 threads of the idle machine, GB/s | | 285, 292, 275 | 249, 247, 260 |
| skewed, 6 threads of a busy Zen 4, GB/s | 143, 139, 158 | 232, 202, 192 | 220, 195, 205 |
| even, the same | | 300, 266, 219 | 347, 251, 295 |
| an observation of 300 antennas, the same, MB/s per core | | 214, 264, 312 | 215, 242, 322 |

Every answer was checked, and the six observations saved the same bytes. The full-size observation was not run both ways.

Stealing reacts at once and replays nothing, and on six threads the two cannot be told apart. But it cannot cut a chain that outgrows a
thread, so it was 13% slower on 16. It does nothing between workers, or for the one-thread workers of a real array, so moves are needed
anyway. It would also have needed its own answer to a process that doesn't return, and to pages that only their thread can free.

## Measured costs on separate machines

On 400 one-core machines a recovery placed by measured costs ran at a third of the pace before it: antennas had been split over
workers. The model prices a byte between workers as on loopback, and there it cost over ten times that. Firings are timed by the clock, so
the machines that sent most probably also looked slow. A rule against placements that send a quarter more was written, but never tried there. So
from 64 workers up loads are not measured at all, as in the runs that held the pace, and the rule only guards a recovery's choice.
