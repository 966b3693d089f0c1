# Floors

A light checkpoint took as long as its markers took to cross the queues: 3 to 7.5 s on the live array, and most when the job was behind.
It could also be restored only whole. A **floor** is one shard's own set of snapshots, and any floors of a run's shards are a checkpoint together.
This page is about how a shard chooses its floor (`shard/src/floors/`). [Kept tokens](kept-tokens.md) has the channels' side.

## The rule

A snapshot **owes** the tokens from its reader's floor up to its own position. Each process starts at its newest snapshot, and steps back while
it owes tokens that are gone, or over 1 MiB. That can only add to what its writers owe, so the search ends, at the present floor at the latest.

## Options

The first column is the design on paper. None of it was built, so these choices are reasoned, and not measured against each other.

| on paper | built | why |
| --- | --- | --- |
| readers choose first, and the members of a loop take snapshots of one moment | step back until nothing changes | no order or loop need be found, and a round is one moment anyway |
| small states twice a second, the rest every 2 s, and a floor every 2 s | each of the two groups as often as a 32nd of the thread's time allows, up to twice a second. It may take a tenth to keep to 2 s | a cheap job's floor is younger. At 10 ns a byte, a channel's 6.4 MB still go every 2 s |
| a loop that has not risen for 6 s may owe a 32nd of the budget | a feedback channel always may | in a loop that flows, waiting only adds to what is owed |
| only loops may owe that much | any process may, once it has gone on for 6 s with no rise and a durable checkpoint has passed it | a standing backlog need not lie on a loop |
| a floor that has not risen for 12 s is given up | only if its process has gone on meanwhile, and a durable checkpoint has passed it | a job that stands still loses nothing by an old floor. At a fifth of real time a dump queue stands for 30 s, and durable checkpoints leave it out too |
| a shard with no floor releases nothing | its processes still rise, and release at once | a path that leaves a shard and comes back would otherwise wait for itself |
| a durable checkpoint waits for the floors | nothing waits; the leader checks floors before it restores them | no message about a floor that was given up has to arrive |

An allowance that grew with a floor's age was rejected. A job that is behind has old floors and full queues, and
[light checkpoints](light-checkpoints.md) showed what copying those costs.

A run's first floor is saved afresh, and not taken from the restored bytes. That costs one more serialization, and leaves one path.

## Measurements

`bench/live_cpu.py --antennas 12 --seconds 30` runs a paced and a live night side by side, each on four workers of one thread. These are in the dev profile, on four cores
of a machine at a load of 50 to 150, so they show the mechanism and little more. Every run saved the same bytes.

One pair of nights printed each process's age at every rise: the time since its floor's snapshot, if it had fired since. No floor was given up.

| processes | median age, s | greatest |
| --- | --- | --- |
| correlators, beamformers and the search | 0 | 0.5 |
| calibrators, weighers and packers | 0.5 to 1.0 | 3.5 |
| channelizers and filters | 1.0 | 5.5 |
| sources, which stay behind their dump queues | 3.0 | 6.5 |
| forks, deals and gain solvers, some of which fire rarely | 0 to 3.0 | 11.5 |

A shard's floor rose 1.5 times a second. It sent 1.3 MB/s of states and 1.2 MB/s of owed tokens, and 5.8 MB at most in one rise.

| workers' cores, in three pairs by turns | with floors, kept tokens and running checksums | with none |
| --- | --- | --- |
| paced | 0.90, 1.04, 0.92 | 0.78, 0.85, 0.91 |
| live | 1.24, 1.87, 1.41 | 1.18, 1.98, 1.07 |

The means differ by 0.1 of a core, which is 2.5% of each worker's thread. But these workers were a quarter busy, so it is **13% and 7% of the CPU that they used**,
and the noise is as large. Half the bytes are owed tokens, which only make a floor a round or two younger. A lower allowance is the next thing to try.

## Not measured

What floors would cost and gain in an unpaced job. Such a job has none, since it would have to hash and keep every token that leaves a shard.
