# Checkpoints

## Problem

The observation keeps up to 36 GB in its dump queues and 1.5 GB in its correlators, on workers whose memory is nearly
all promised. A checkpoint must not wait for a blocked process, must not hold an input back (that would be a wait that
the detector cannot see), and must not need memory that isn't there.

## Choices

**Patience is by backlog, and applies only to known markers.** One deadline for the whole job fails both ways: at 1 s
the dump queues are written, and at 60 s a small job with a standing backlog replays a minute. So each shard waits 1 s
plus 1 s for each 10 MiB that it holds. A deadline on *missing* markers would undo that, since a light shard downstream
would give up and hurry the heavy one. Without feedback channels the graph is acyclic, so missing markers always come.

That rule was tuned on 32 workers of 37 antennas each, and failed with fewer. Three antennas earn 4 s, counted from the
order, but antennas cut only when an integration ends, up to 10 s later. So 90 antennas on 30 workers, in real time, wrote
915 to 977 MB in every checkpoint, which at full size would be 12 GB every 10 s, five times the output. Now the clock starts
once the shard's sources have cut, and the rate is a share of 100 MiB/s for the whole job, because the store is shared.
The same run writes 1.5 to 1.8 MB, and saves the same bytes.

**A kind may ask to be cut at a cheap moment.** Being ahead of a marker is always valid, so antennas and correlators
wait for an integration boundary, where the accumulators are empty.

**Holding instead of abandoning.** The first design charged retained tokens to a budget and abandoned a checkpoint that
outgrew it. That can fail for ever on a job whose backlog fills the memory. Here nothing is retained: tokens are copied
out by reference a megabyte at a time while there is staging room, and their reader does not run until they are. That
pause only follows a backlog having stood still past its patience.

**Hurrying.** Tokens that a feedback channel's reader logs while it waits for the marker must all fit in memory at a
restore. After 16 KiB the reader stops and has the writer cut at once, which bounds them by the capacity plus that.

**The reader asks the writer to save the rest.** If writers always saved their unsent tokens at their cut, the corner
turn would write up to a block of every antenna (630 MB) that its readers were about to consume.

**A reader that ends after its cut spoils the checkpoint.** The alternative is to save its input up to the last token
read, with a stuck mark after it. That is more protocol for a case that each process can cause only once.

## Patient against immediate

Patience makes checkpoints small but rare: the observation gets one for each integration, so a failure can replay 12 s of sky
or more. Cutting at once might replay less. `1691f48` does so: a process cuts as soon as its markers have come, whatever is
queued before them and whatever its state costs. It was measured against its parent, `67ee0b0`.

Both had the newer rule of patience (`1992120`) applied. `c429414` has the scripts, `bench/rivals/{build,round}.sh`. The machine
was idle, with 32 Zen 3 cores and the store on its disk. Cells give the median and range of three alternating runs. All runs
of a workload saved the same bytes, by each sink's length and CRC-32. The killed worker never led, and was not replaced.
"New output" is the first new record of one sink, and "lost" is the difference of the medians.

**The observation**, at two thirds of full size to fit the time: 800 antennas and 240 blocks (25 s of sky), on 32 workers of
one thread and 2 GiB. It saves 3,366 MB. The kill comes when `beam_0` has 144 blocks. Full size was not measured.

| | patient | immediate |
| --- | --- | --- |
| checkpoints written, MB | 26.9 each time | 28,700 (27,600 to 41,200) |
| all that is written but output, MB | 84 (83 to 85) | 28,700 (27,700 to 41,200) |
| seconds | 51.2 (51.0 to 57.3) | 78.0 (63.4 to 82.8) |
| MB/s per core | 61.4 (54.9 to 61.7) | 40.3 (38.0 to 49.6) |
| kill: all run again, s | 0.19 (0.16 to 0.22) | 1.82 (1.38 to 2.21) |
| kill: new output, s | 12.6 (12.2 to 12.8) | 42.4 (33.6 to 44.7) |
| kill: whole run, s | 68.0 (67.7 to 69.5) | 109.9 (109.5 to 111.4) |
| kill: seconds lost | 16.8 | 31.9 |

**Skewed traffic**: the network of `bench/skew.py`, with four phases of 800,000 tokens, on 16 workers of two threads and 4 GiB.
Each `zip` reduces 16 tokens, so that output flows. The kill comes half-way through the third phase. These commits move no processes.

| | patient | immediate |
| --- | --- | --- |
| checkpoints written, MB | 5.4 (4.3 to 9.9) | 9.3 (9.0 to 10.6) |
| seconds | 8.1 (8.0 to 8.4) | 8.1 (7.9 to 9.2) |
| kill: all run again, s | 0.04 (0.04 to 0.05) | 0.03 (0.03 to 0.05) |
| kill: new output, s | 0.64 (0.59 to 0.74) | 1.61 (1.55 to 1.66) |
| kill: whole run, s | 10.6 (10.6 to 11.4) | 11.7 (11.7 to 12.0) |
| kill: seconds lost | 2.5 | 3.6 |

**Patience stays.** The guess that immediate checkpoints would at least recover sooner was wrong. They are limited by the store:
each writes the dump queues and the accumulators, over 10 GB, so there were only two or three in a run, against two patient ones.
The workers used about the same CPU time (1,540 s against 1,494 s) and waited for the rest. A faster store would narrow the gap,
but not the thousandfold bytes.

With shallow queues the throughput is the same. New output still came a second later, probably because an immediate checkpoint
restores a backlog that a patient one has already worked off; that was not profiled.

Patience is limited by the replay. All run again in 0.2 s, but 48 blocks are then computed a second time before anything new is saved.

## A wrong checkpoint that no test had caught

Reading the queue for speed turned up a bug that a million simulated runs and the history check had missed. A queue remembers
where its last copy stopped, as a count of segments. The fast path for in-place stages moved a whole page to the next queue
without counting it, so the next checkpoint of the same backlog copied from a later page and saved those tokens under the wrong
indexes. It takes a backlog of many 16 KiB pages that outlives two checkpoints while `add` drains part of it, and then a crash;
the simulator's queues were a few pages at most. Segments now leave through one function.

Short queues were the lesser reason. The wrapper that gives kinds virtual time did not forward `EDITS_IN_PLACE`, so no seed had
ever taken that path, and the checker compared only the indexes of saved tokens. Now it fires the network on demand, one firing at
a time, and compares every saved token. With the bug put back, 20,000 seeds failed:

| change | seeds that fail |
| --- | --- |
| the path is taken, tokens are compared, and some networks have a lingering backlog | 0 |
| a third of jobs have only quick firings, so that a burst can be a whole page | 2 |
| the backlog lasts 20 s instead of 8 | 3 |

It stays rare because a page moves whole only when the next queue is empty just at its boundary.

The same reading found a second way to save tokens under wrong indexes. A thread that gets "go", the order for a checkpoint and a
marker in one batch asked the writer to save before it sent its first credit. That credit makes a writer drop what a restored reader
already has, so a writer that was waiting for staging room lost tokens that it had yet to copy. The simulator reached that order in
20 of 4,606 seeds once it froze threads at the start of a run, but never the corruption, even in 30,000 seeds biased towards it.
So the checker forbids the order, and a queue refuses to copy tokens that have left it.
