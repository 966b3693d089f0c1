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

The aim is 85% of the even load's throughput. These are three runs each on an idle machine of 32 virtual Zen 3 cores, in GB/s,
from three sittings:

| shape | commit | even | skewed | part |
| --- | --- | --- | --- | --- |
| one worker of 16 threads | bc6f56c | 487, 498, 499 | 285, 292, 275 | 59, 59, 55% |
| | 9bbd9cb | 605, 662, 689 | 394, 381, 409 | 65, 58, 59% |
| | 5e600a4 | 671, 636, 817 | 578, 550, 591 | 86, 86, **72%** |
| 8 workers of one thread | bc6f56c | 308, 300, 325 | 211, 211, 205 | 68, 70, 63% |
| | 9bbd9cb | 407, 435, 432 | 372, 319, 429 | 91, 73, 99% |
| | 5e600a4 | 419, 439, 450 | 457, 411, 437 | 109, 94, 97% |

At bc6f56c a profile of 8 workers had the kernel rise from 7% to 25% under skew, over half of it in waking and switching threads: small
batches at the cuts. Three commits answered that, and were not timed apart. 2b59d39 keeps cold chains whole, 9c8cb80 gives a channel room in
proportion to its measured traffic, and 5d572d8 keeps the switch's bursts long and [relays](relay.md) tokens, which speeds up the even load too.

### Why 16 threads stayed at 60%

We had guessed that a crossing costs more than placement assumes. Printing each thread's load, and the time of each piece of the hottest
chain, showed otherwise. The same three pieces ran at 700,000 tokens a second after some moves, and at 330,000 to 460,000 after others,
with every thread partly idle. There were two causes.

- **A fast run spoilt the next.** At full speed more queues within threads counted as busy, and together they passed the memory allowed
  for speed. The largest grants were cut first, and those were the hot chain's windows: from 2 or 3 MiB to 0.5. Now all busy channels give up
  the same part of their time (a692736).
- **A cut left a ghost.** The stage after a cut takes 1 to 2 µs for a token, against 0.3, since the token is in another core's cache. That was
  learnt as its own cost, so the present placement always looked mendable. The next move cut in the wrong places, and doubled the price
  of the one that a new phase needed. That is probably why a hot chain sometimes ran uncut for 5 to 8 s. Now a short firing is given the median time of its like, as far as
  0.1 ns a byte explains the gap (5a25b5c). The limit keeps a process that really is heavier from being misread.

Skewed GB/s on 16 threads, with `--tokens 3000000`. Only figures in one column are of one sitting.

| variant | first | second | third |
| --- | --- | --- | --- |
| 9bbd9cb | 400, 456, 381 | 449, 386, 438 | |
| with a port's depth in proportion to its traffic | 472, 439, 435 | | |
| the same, and windows of at most 1 MiB | 378, 342, 354 | | |
| with no ghosts, and a crossing at twice the price | 474, 534, 446 | | |
| with windows kept | | 459, 465, 414 | |
| with windows kept by shortening only local queues | | 350, 383, 478 | |
| the same, and no ghosts | | 500, 485, 496 | |
| with **windows kept and no ghosts** | | | 526, 525, 556 |
| and doublings that also wear off under an uneven load | | | 544, 537, 552 |
| and **depth in proportion** as well | | | 543, 547, 559 |
| with no doubling after a move that should save 30%, instead of the wearing off | | 504, 565, 531 | 546, 557, 563 |

The bold changes were kept. Depth in proportion gained in every trial, though never beyond the noise. The two changes to doubling gained too little
for the risk of flapping.

Between workers, cutting the hottest chain in two costs about what it saves. With ghosts gone it was cut more often, and 8 workers fell
from a median of 307 GB/s to 287, in six runs each. Asking a cut for a gain of 15% gave 337. That rule would also stop any chain at six pieces,
so 5e600a4 asks for a part of the cut's own cost instead.

An earlier attempt, made before that profile, gained nothing: 406, 399 and 333 GB/s on 16 threads and 312, 328 and 326 on 8 workers, beside
the rows of 9bbd9cb above. It forgot old costs when evenness fell sharply, let doublings wear off, asked a cut for 10%, and kept the switch
out of a full chain's cluster.

### What limits it

The hottest branch gets 16.3% of the tokens, and takes 10 to 13 µs over each. Uncut, that allows 470,000 to 610,000 tokens a second. The even
load makes 540,000 on 8 workers, so no cut is needed there. On 16 threads it makes 820,000 or more, so the chain must be in three pieces, and
the second hottest in two. Each piece pays for a cache miss, and the slowest takes about 7 µs, which allows 880,000.

Between moves it makes 700,000 to 750,000, with the busiest thread full and the mean at 80%. The rest goes at the changes of phase, when the
new hot chain runs uncut for about half a second. The run at 72% had an unusually fast even load, and no slower a skewed one. Only running
one stateless stage on several threads would avoid the misses, and that was not built.

**The gain is not general.** On 100 branches of 30 stages and 32 KiB, which nothing was tuned on, 5e600a4 is level with 8319f73. Probably
these graphs are too small for their queues to use up the memory for speed.

| `--tokens 1500000 --branches 100 --stages 30 --size 32768 --seed 7` | 8319f73, GB/s | 5e600a4, GB/s |
| --- | --- | --- |
| `--workers 2 --threads 4 --exponent 0.8` | 373, 382, 372 | 455, 379, 336 |
| `--threads 12 --exponent 1.2` | 353, 372, 345 | 379, 332, 351 |

The first shape kept 76, 100 and 80% of its even load at 9bbd9cb, and still draws four to nine or more moves for three phases. It was not profiled.

### Other loads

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

## One rule at every size

That switch left a large job at the mercy of one slow machine, so a142a3e removed it, and answered its causes one by one.

| cause of the harm | now |
| --- | --- |
| a byte was priced as on loopback | its price is the median machine's time outside firings, over its bytes |
| noisy speeds reshuffled everything | a spare takes a slow worker's share, or a few clusters move; a fresh placement must be 8% better again |
| a recovery placed afresh by costs from a mostly idle run | it stays put, and learns nothing |
| nothing noticed a bad move | the pace is compared with the one before, and the move is undone if it lost a tenth |

In the simulator, half-busy workers run 30 s of paced pipelines, and one falls to a quarter of its speed after 5 s. With 16 or 70 workers,
with or without spares, the job ends within 32 s after one or two moves. With no balancing it takes over 50 s. The second move comes
because pipelines that lag on the slow worker look lighter than they are. A first version made three, from windows in which most
processes had fired once or not at all; a window must now have six firings of those that took most of its time.

`bench/slow_worker.py` does the like with real workers. It was only run on a machine with a load of 40 to 95 on 32 cores, where every
worker was often short of its core. Work did move off the slowed one of 16, with and without spares, but only after 28 to 31 s, and the job
had not caught up when the runs ended. It showed two mistakes. A window that waits for a checkpoint grows, and hides a later
slowdown, so slow machines are looked for in windows of 2 s. And a slow machine holds up the very checkpoint that the move waits
for, so the move may now go back to the last one.

**On 400 real machines that version did harm.** It moved 11 s into a cold start, when a worker seemed to have a fifth of its speed.
The move opened cold paths of its own, so it was judged harmful and undone at 38 s. That raised the next move's price sixteenfold, and
three machines that were 85 to 91% busy, against a median of 50 to 60%, were never relieved. c4953d9 judges nothing until the pace is
steady, keeps the warm-up out of trials, replaces all of the busiest slower workers in one move, and lets the price wear off.

A second run there found the full machines, but spread their packers to others, which then filled. A paced job that was 4 to 8 s
behind moved twice in 80 s, and ended 26 s behind. So spreading must now beat spares by 30%, and a paced job's replay is priced at the
checkpoint's whole age. On one machine with 70 workers and a load over 100, noise drew five moves in a minute, and the slowed worker
kept its share because the spares had been used up on others. The slowest now get the best spares first, and a worker that was replaced may
itself replace a slower one.

A second cluster of 400 tried that. A paced job moved twice for an imbalance, replaying 8 and 6 s, undid the second move, and was 114 s behind after 190 s. Without
balancing it ended 49 s behind. A job that is held up has no pace with which to win a replay back. So a paced job now replays at most 3 s for an imbalance, unless a
machine has slowed (7feb84f). It then moved once, off a slow machine, and ended 20 s behind. That is one run each, and seven machines had been lost before the last, so
the gain may be luck. A paced job whose checkpoints always take longer now keeps any imbalance that no slow machine causes.

## Moves that replayed for ever

Two of 40,000 seeds never ended: one was in its 310th run. A checkpoint that leaves a backlog out goes back to older snapshots, here to those with which the run had begun.
A move is priced at the checkpoint's age, so each looked cheap, lost the whole run, and was then undone for having slowed the job. A true price would need the age of every snapshot.
Instead a run may now be moved for balance only once it has been beyond all earlier ones for as long as it took to get there, so each run gets further by a fixed part.

## Machines that take turns at being slow

Once [writes stayed large](flush.md#a-machine-that-fell-behind-stayed-behind), three more rules were tried on 400 machines, one run each, unpaced.

| rule | what happened |
| --- | --- |
| as above, with deeper queues | One machine was full for 170 s, at a measured 0.3 of the usual speed, and was never relieved. Checkpoints took 20 s, and all of that was charged as replay |
| replay is charged at the mean thread's share; a swap for spares is never undone; the lanes' time counts as busy | A move every 30 to 40 s, six in all, and 0.74 of real time against 1.19 with no balancing |
| the same, but a one-core machine must be 97% busy, and half of the warm-up is charged | No move for 160 s. Then one, off a machine at 46% of the usual speed, which stood the output still for about 25 s |

The second row's mistake was to take 75% busy for a bottleneck. Among 400 some machine is always that busy, and it is another one a minute later. The leader also thought that a move cost 2 s where it cost 10 or
more, since refilling the queues counts as firings. The limit of 3 s on a paced job's replay is gone: it had answered the trap in the flush rule.

The lanes' time had been counted as idle all along, because they run at a low priority and the kernel lists such time apart.

A move is still too dear to use against any but a lasting slowness. A move that restarted only the slow worker's share would be the cure, and paced and live jobs [now have it](stragglers.md).
