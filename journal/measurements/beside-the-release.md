# The present build beside the release, on separate machines

**The questions,** which one machine cannot answer, since its network costs almost nothing: [fe235ffb fell behind](lives-at-full-size.md) where d23b0ef kept up.
With the waits back and packets of three, do the defaults keep up? What do they cost beside d23b0ef on the same machines, by turns? Does balancing leave healthy machines alone?
Do two polarisations run? First on 66 workers with three antennas each, and then at full size, with faults.

66 workers kept up, and so did not show why 400 had not. A packer there has 66 destinations and not 256, and a correlator a 37th of the state. So the same comparison follows at full size, in short nights.

The long night then fell behind, on other processors and with two changes. Did those changes do harm? 66 workers run the three builds by turns.

Every figure is of one run. [Performance](../../docs/performance.md#separate-machines) has the machines, and the faults on 66 workers.

## On 66 workers

| hosts | build | antennas | seconds | lag: median, slowest 1% | cores: kahn, machines, MinIO | slow seats moved |
| --- | --- | --- | --- | --- | --- | --- |
| Zen 5 | 1edd21fb | 198 | 56 | 3.2, 14.4 | 12.7, 49, 2.0 | 1 |
| | d23b0ef | 198 | 56 | 1.2, 2.3 | 11.7, 48, 1.0 | 0 |
| | 1edd21fb | 264 | 56 | 1.4, 4.0 | 16.3, 62, 2.5 | 0 |
| | 1edd21fb, two polarisations on 44 | 132 | 60 | 3.0, 8.7 | 15.8, 54, 1.9 | 5 |
| | 1edd21fb, with faults | 198 | 150 | 1.1, 7.3 | 14.3, 54, 2.0 | 3, and the one that I slowed |
| Zen 4 | dac44422 | 198 | 44 | 3.1, 5.4 | 19.7, 58, 2.1 | 3 |
| | 1edd21fb | 198 | 44 | 3.8, 6.4 | 19.8, 57, 2.2 | 4 |

In the first row a host withheld 1.8 of a store server's three cores. The assemblers wrote after 0.7 s, and the rest was the store's. The new build gives that store twice the work.
d23b0ef refused a map for 264 antennas, and its night on Zen 4 ended too late for its figures to be fetched.

## On 400 workers of Zen 5

| build | median lag by tenths, s | cores: kahn, its lanes, machines | sent a second: GB, packets |
| --- | --- | --- | --- |
| 1edd21fb | 4.7 6.6 5.2 3.6 2.6 3.5 3.7 4.0 3.8 2.9 | 94, 63, 371 | 6.6, 617,000 |
| d23b0ef | 3.7 3.4 2.6 2.6 2.4 3.1 3.3 3.1 3.0 3.2 | 80, 51, 338 | 5.1, 441,000 |
| 1edd21fb, `--no-balancing` | 8 17 25 24 23 22 22 19 17 15 | 84, 34, 332 | 3.5, 451,000 |

All floors were complete at each of three looks, and the four moves were lives. I take the further bytes and packets for floors, which were not switched off to show it.
The worst machine, which lost 1.2 cores in the third night, happened to be a spare in the second. Gaps were at senders whose interfaces counted drops.

### Two dump queues set the pace

Without balancing, the worker that the others awaited most had idle cores, and empty queues after its antennas. Its dump queue and a neighbour's had 20 MiB for 45 s, where the others had up to 64.
One of the two was also short for the first 7 s of the first night. With two threads, placement parts two of the 1,200 gates from their forks, and 33 with two polarisations.
The test of that had only one thread. Such a queue grows at its reader's end, which gets neither a [loan](../decisions/loans.md) nor a branch's [slack](../decisions/slack.md).

| option | verdict |
| --- | --- |
| a process joins the thread of its heavy channel, if that leaves every thread with less to do | chosen (03a35ca5). No gate is parted on two, three or four threads. Its own gain is not measured |
| a reader's end counts as a branch too | not built. So would the corner turn's 102,400 queues. A user's branch that crosses threads therefore still gets little slack |
| grow at the writer's end | not built. Decay halves a full queue there |

My wrong guess, before I read the `grow` events, was the corner turn's windows.

## The long night, on Zen 3

dac44422 has that rule and [wider windows](../decisions/corner-turn-windows.md). Its machines turned out to be Zen 3, and I had planned no night of another build on them. That was the mistake: **the run cannot tell the processors from the changes.**

| second | what happened |
| --- | --- |
| 12 to 42 | before any fault, the workers sent 4.0 GB/s, where 6.6 had kept up. Their machines were half idle, and only four had under 0.3 of a core to spare, as on Zen 5 |
| by 48 | ten slow seats had moved |
| 48, 116 | a worker was killed, and then two. Spares were given their seats within 0.2 s |
| 72 | the leader was killed, and the next adopted the run after 1.8 s |
| 94, 99 | two drains were asked for. The leader's log shows no move for them |
| 140, 165, 192 | a machine was slowed, a store server killed, and a worker frozen |
| 176, 209, 235 | another worker took the lead from a living leader |
| 183 | the first disk was full, and dropped samples |
| 263 | 125 s of beams were saved, and 2.3% of the night's samples were gaps. The run was given up 40 s later |

`kahn status`, asked at 15, 35 and 55 s, answered at about 263. So there is no lag by hop before the faults, no list of events and no digest. On Zen 5, `status` and `workers` together took 3 to 4 s.
Its question to the leader has a time limit. My untested guess is its reading of the log, which starts again whenever a compaction has collected a large entry; the drains read it too.
Listeners also dropped packets of seven senders, as if their clocks had stepped; in the lines that I read, by 30 to 100 ms. Those senders had 21 or 22 antennas each.

On 66 workers the two changes did no harm. The next run should put d23b0ef, 1edd21fb and the present build on the same 400 machines before any long night, and find why `status` waits.
