# A live night from end to end

[The holders](holders.md) take packets and journal them. This is the rest: who listens to which antenna, where its stages run,
how a job finds its antennas, and what all that costs.

## Who listens to what

On separate one-core machines a byte costs about 10 ns at each end, and 14 ns in a datagram. So, for one antenna, listening
takes 0.07 of a core on each of three machines, sending the corner turn 0.05, and the channels' work 0.07. The last comes in 256
pieces of a third of a core, which cannot be split. A map that gave every machine as many antennas would put those on top of
a full share of listening.

`kahn map` therefore deals pieces to the least busy machine: a packer's three antennas to one owner, then room for each
channel, then the second and third listeners one antenna at a time. Those small pieces level the rest. They also put a lost
owner's antennas on three machines, which each gain 0.05 of a core, where one would gain 0.16.

Placement's own model, with 1,200 antennas, 10 ns a byte and no packing, gives these loads (`radio/tests/observation/full_size.rs`).
They are not measurements.

| machines | mean | busiest | processes that move when an owner is lost |
| --- | --- | --- | --- |
| 400 | 1.01 | 1.10 to 1.13 | 28 |
| 500 | 0.81 | 0.88 | 24 |
| 600 | 0.67 | 0.74 | 24 |

## How the leader knows

| option | why not |
| --- | --- |
| listeners' addresses in the network | a changed map would make it another network, which cannot resume |
| in the submission | 3,600 addresses in the ledger, and stale after a change |
| the leader reads the map's log | one more log under the simulator, and a read before each restart |
| **each worker's profile lists its stations** | chosen. A live source's parameters name its station, so placement needs no new argument |

Only the source is pinned. What it feeds starts beside it, up to a process that deals its output to all workers, or until
the chain would be more than one worker's share. Refinement may still move those. Listening is a pinned task on each worker, and its bytes
count when the leader prices a byte; otherwise every listener would look slow.

- At first a process followed the majority of all its input. That left 900 of 1,200 weighers away from their antennas, since the
  undeclared traffic from `deal` is guessed a hundred times too high. Now only input from first stages counts.
- Until it has measured, the leader prices a byte at loopback's 0.4 ns. It would then put channels on machines that the map has
  filled with listening. A job with antennas on several machines therefore starts from 10 ns.
- The profile follows the map, and not the epochs. A source on a listener that was replaced for being deaf reads over TCP.

## When a rehearsal starts

A real night's start is in its network. A rehearsal's is not, or the same command could not resume it: it is chosen when
the job is bound to the journal, and senders wait for that. They send two seconds of zeros first, so listeners know the time.

A sender's own work is small: the sky takes 0.002 of a core for each antenna, against 15 MB/s of packets. One that was held up catches up
at 1.5 times real time, as a burst could overflow its own machine's queue and be lost to all three listeners. That limit is a
precaution, and no run has shown that it is needed.

## What listening costs on one machine

All figures are CPU time of the workers, in cores, on a machine that other work overloaded. Runs that are compared ran side by side, on
four workers of one thread, with direct writes to one virtual disk.

| antennas | build | paced generators | live | ratio |
| --- | --- | --- | --- | --- |
| 24 | release, at 648499b | 0.86 | 1.98 | **2.3** |
| 24 | development, just before 648499b | 1.55 | 3.19 | 2.1 |
| 12 | development, at a58ecf2 | 1.14, 1.25 | 1.57, 1.81 | 1.4 |

The last row flatters, since a small array's fixed costs are most of it. The aim of 1.5 is missed: an antenna costs 0.036 of a core with
generators, and listening to it three times added 0.047, or 3 ns a byte. Of the first row's 1.98, the stages took 0.64, taking packets
and cutting blocks 0.43, the disk 0.22, the holders' messages 0.18, and the threads for input and output 0.20 (0.07 with generators).

| change, with 12 antennas | before | after |
| --- | --- | --- |
| write aligned blocks without a copy, and reuse their checksum (a58ecf2): the disk's threads | 0.14, 0.19 | 0.06, 0.085 |
| copy a token that spans two blocks once (a58ecf2): the threads for input and output | 0.10, 0.14 | 0.09, 0.11 |
| copy and checksum frames as they come, while cached (3c1364a, removed): the listening thread, mean of four | 0.31 | 0.32 |

Copying frames into blocks is still the largest item, at a tenth of all time. Since early copying gained nothing, its cost is probably in
writing to cold memory. Unpacking a packet straight into its block would save one of two such writes. After that come the eight messages for
each antenna's block, which could be shared among the antennas of an owner.

## Two listeners or three

Twelve antennas on ten workers, each in a network namespace, both at once and once each:

| listeners | workers' cores | workers' traffic, in and out | gaps |
| --- | --- | --- | --- |
| 3 | 1.19 | 198 MB/s | none |
| 2, and a forwarded copy | 1.26 | 249 MB/s | none |

Both saved the same bytes. Both were starved of CPU and fell behind, so only the traffic is a firm difference: a forwarded byte
crosses two workers' interfaces, where a third datagram crosses one. The forwarded copy also goes to a holder that the map did
not choose, and two lost machines can be both listeners. Three is the default. Two saves the antennas a third of their traffic.

## Rehearsals with faults

Twelve antennas for 30 s on eight workers, in network namespaces, with two machines cut off and killed at once:

| disks | gaps | saved bytes |
| --- | --- | --- |
| 3 GB | none in 224,919 frames | the generators' |
| 800 MB, which filled | 27% of frames, each placed by an event | the generators', given those gaps |

The beams fell 9 to 10 s further behind in both. In the second, new holders took over within 4 s, and the job was paused again at 7 s.
[A reader was slow to follow them](../bugs/live/live-two-machines-cut-off.md).
