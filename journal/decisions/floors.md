# Floors

A light checkpoint took as long as its markers took to cross the queues: 3 to 7.5 s on the live array, and most when the job was behind.
It could also be restored only whole. A **floor** is one shard's own set of snapshots, and any floors of a run's shards are a checkpoint together.
This page is about how a shard chooses its floor (`shard/src/floors/`). [Kept tokens](kept-tokens.md) has the channels' side.

## The rule

A snapshot **owes** the tokens from its reader's floor up to its own position. Each process starts at its newest snapshot, and steps back while
it owes tokens that are gone, or over 500 kB. That can only add to what its writers owe, so the search ends, at the present floor at the latest.

## Options

The first column is the design on paper. None of it was built, so these choices are reasoned, and not measured against each other.

| on paper | built | why |
| --- | --- | --- |
| readers choose first, and the members of a loop take snapshots of one moment | step back until nothing changes | no order or loop need be found, and a round is one moment anyway |
| small states twice a second, the rest every 2 s, and a floor every 2 s | each of the two groups as often as a 32nd of the thread's time allows, up to twice a second. It may take a tenth to keep to 2 s | a cheap job's floor is younger. At 10 ns a byte, a channel's 6.4 MB still go every 2 s |
| a loop that has not risen for 6 s may owe a 32nd of the budget | a feedback channel always may | in a loop that flows, waiting only adds to what is owed |
| only loops may owe that much | any process may, once it has gone on for 6 s with no rise and a durable checkpoint has passed it | a standing backlog need not lie on a loop |
| a floor that has not risen for 12 s is given up | only if its process has gone on meanwhile, and a durable checkpoint has passed it | a job that stands still loses nothing by an old floor. At a fifth of real time a dump queue stands for 30 s, and durable checkpoints leave it out too |
| a shard with no floor releases nothing | its processes still rise, and release once the keeper has let the last floor go | a path that leaves a shard and comes back would otherwise wait for itself |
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

The means differ by 0.1 of a core, which is 13% and 7% of the CPU that these workers used, and the noise is as large. A second try did not repeat it.
`kahn observe --antennas 24 --seconds 15 --workers 4 --threads 1 --pace 1` took 13.0, 12.8 and 12.7 s of CPU with no floors, and 12.5, 12.2 and 13.3 with them (dev profile, by turns, on a loaded machine).
`perf` gave hashing 3.8% of a night on eight workers. Half of that at most is the second hash of a packed token, and nothing is packed on one machine. So hashing was left as it is.

## How much a process may owe

These are one paced night each, of 20 antennas and 32 beams for 20 s on eight workers.

| allowance | owed bytes sent | packers' age: median, greatest | channelizers' |
| --- | --- | --- | --- |
| 1 MiB | 313 MB | 3.5, 5.6 s | 3.6, 6.6 s |
| 256 KiB | about 130 MB | 4.1, 7.1 s | 4.6, 9.1 s |

The stations' stages owed half of the 313 MB, as one or two blocks of 512 KiB or more, and each such block makes a floor half a second younger at best. The subbands' small tokens keep the
search's age from adding to the packers'. So the allowance is 500 kB, which lies between them. Its own gain was within the noise of CPU on one machine, where a byte is cheap to send.

Ages add up along a chain, since a local channel's tokens are gone once they are read. A beamformer beside a subband is as old as that, and a packer is older than the oldest of 256.

## Their share of memory

Floors and kept tokens had a quarter of the budget, of which kept tokens could use two thirds: about 250 MB of a worker of 2 GiB. A seat that packs ten antennas keeps 47 MB for each second of its readers' age,
and its own three antennas add 19 MB for each second of a packer's. That is 225 MB by reckoning, and twice as much while the job catches up. So they may now have half, but leave free half as much as they take.
A worker that is short of memory has the same limit as before. `kahn status` shows the bytes, and how many threads have no floor or have dropped tokens.

## At full size

These are readings of `kahn status` in three live nights of 1,200 antennas on 400 workers, at fe235ffb. All three were behind. No thread lacked a floor in any reading.

| packers of | readings | most work to repeat | threads that had dropped kept tokens | most memory on a worker |
| --- | --- | --- | --- | --- |
| three | 1 | 0.7 s | 0 | 190 MB |
| nine | 4 | 1.5 to 4.1 s | 59 to 262 | 415 to 496 MB |

So the reckoning of 225 MB was too low for large packers in a job that is behind, and the larger share did not cover them. A life then ends in a whole restart.
The machines also used 415 cores with packers of three, where d23b0ef had used 315. How much of that is floors and kept tokens was not measured.

## Unpaced jobs

They have no floors. `kahn observe --antennas 24 --seconds 30 --workers 4 --threads 1`, on four cores in the dev profile, with floors forced on or off by turns:

| | time, s | CPU, s |
| --- | --- | --- |
| none | 10.8, 10.6, 11.7 | 24.9, 19.3, 21.5 |
| floors | 15.3, 14.5, 14.6 | 30.4, 29.1, 28.0 |

So floors cost a quarter of the pace, all the time. Over half of the extra CPU is the kernel's, presumably for the pages of kept tokens. They would gain the replay of one checkpoint's period at each failure.
