# What listening costs

A live night took 2.05 to 2.3 times the CPU of generators on a busy machine, and 1.6 times on a quiet one. On 60 real machines it made 0.91 of real time, and never caught up.
The figures here are from one machine. `bench/live_cpu.py`, `bench/live_repair.py` and `bench/live_overload.py` make them.

## The limit

Each sample is heard three times. Whatever the program does, the kernel copies it out of a packet, and a disk takes it. By the profile the copy is 0.17 ns a byte, and the packet's
own bookkeeping about as much; a direct write is 0.05. Converting the samples and checksumming them in the cache adds 0.1 to 0.2. So the least is about 0.55 ns a byte, or 0.2 cores for 24 antennas,
against 0.65 for the whole pipeline. The generators' own 0.08 is saved. That makes 1.2 the limit, and not a target with room in it.

Between real machines a datagram costs 14 ns a byte before the program sees it. There, what counts is packets, wakes and any byte that crosses a second time.

## One lost frame cost a second of samples

This was found by reading, and is the likely cause of the 0.91. A listener drafted blocks in order, and one with a hole only once its lateness had passed: 1 s on the real machines. The owner waited half a second,
went on with another listener's whole blocks, and sent the late listener all of them, though it had heard all but one frame. At the 0.14% loss of the bare program's run, a twelfth of the blocks have a hole.
Machines lose frames when they are full, so the fullest got the most.

| option | verdict |
| --- | --- |
| the owner waits for the whole lateness | argued. One line, but some listener among hundreds always has a hole, so every beam would be a lateness behind |
| **a listener drafts a block 30 ms after it has passed, holes and all** | built. The draft is only something to patch. A frame that comes later makes a new version, and only a listener's last word can make a gap |

A second waste showed in the simulation's test of that. The three answers of a round come at different times, and the last might name a block that the first had not yet heard, which was then sent whole. A round now ends
where all listeners that are in step have come.

Three workers with three antennas, lateness 1 s, and the same loss at each. TCP between them, for a second:

| loss | before: segments, MB | after: segments, MB |
| --- | --- | --- |
| none | 395, 0.02 | 126, 0.01 |
| 0.14% | 595, **17.1** | 155, **0.07** |
| 20% | 659, 9.7 | 652, 9.7 |
| none, with two listeners and a forwarded copy | 621, 15.0 | 402, 15.0 |

The sky is 15 MB a second. The last row keeps three listeners as the default: a forwarded byte costs two real machines about 7 ns each, which is what a datagram costs one, and it falls on the owner, which is the busier.

## Where the cores go

24 antennas on four workers of one thread, on a quiet machine, beside the generators. Two runs of each, in cores.

| threads | generators | live at 27e37cc | live at 7a98525 |
| --- | --- | --- | --- |
| the stages | 0.57 to 0.68 | 0.57, 0.60 | 0.52, 0.49 |
| taking packets | | 0.28, 0.30 | 0.20, 0.20 |
| the holders' messages | | 0.12, 0.13 | 0.05, 0.05 |
| the disk | | 0.04, 0.04 | 0.02, 0.02 |
| reading the journal, and the store | 0.02 | 0.07, 0.07 | 0.04, 0.04 |
| the node | 0.05 | 0.07, 0.07 | 0.05, 0.05 |
| live over generators | | **1.62, 1.59** | **1.34, 1.32** |

A third run of each gave 1.21 and 2.51. In both, one side's stages did a third less than in every other run, so that job was presumably held up during the window that was measured. The script now counts to the job's end.
One run at 27e37cc also saved other bytes than the generators, which means a gap; its cause was not kept.

## Each change

Three workers with six antennas each and no job, on a machine at a load of 100. All ran side by side, three times, with one change switched off in each. Medians, for the three workers together:

| build | cores | wakes a second | segments a second |
| --- | --- | --- | --- |
| 27e37cc | 0.296 | 1,504 | 667 |
| all changes | 0.165 | 697 | 244 |
| one block in a round, and not four | 0.187 | 1,007 | 644 |
| packets read every 10 ms, and not 20 | 0.182 | 854 | 242 |
| a directory's map polled every 25 ms, and not 250 | 0.204 | 1,068 | 251 |
| a new buffer for each frame | 0.157 | 698 | 243 |
| ordinary stores into the block, and not streaming ones | 0.148 | 694 | 243 |

The last two rows show no gain, and the runs of one row differ by up to 0.04. I had expected most from the streaming stores (8f9f7ad), and they are gone again, with their `unsafe`. What the rows leave unexplained, about 0.05, is put
down to the first of these, which had no switch.

- **Frames go straight into their block.** Each was unpacked into an allocation of its own, and 62 of those were copied into a fresh block and checksummed, all cold. Now it is unpacked into one buffer that stays in the cache,
  checksummed there, and copied to its place. An [earlier try](../decisions/live-nights.md#what-listening-costs-on-one-machine) kept the frame as well, and gained nothing.
- **Four blocks make a round.** It costs 0.3 s of delay. Owners take turns, since one moment for all would send every antenna's samples into the network at once, and lose the same frames at all three listeners.
- **A draft that is repaired before it is written is not written**, which halves what a bad listener's disk takes. That is by construction, and was not measured.

Not built: receiving in place, as the bare program does, needs a socket for each antenna or a disk format of raw packets, for at most 0.06 cores of the 0.2. Coalescing (`UDP_GRO`) joins only packets that come back to back, and these are evenly spaced.

## The map

`kahn map` now counts the corner turn's writes, which a worker pays once however many packers or channels it has. In placement's model that takes the tenth busiest of 600 machines from 0.92 of a core to 0.88, and of 500 from 1.14 to 1.10.
So by that model 500 machines are too few, and 600 leave a seventh to catch up with.

## Overload

A full machine drops packets before the socket, so a lane takes a break of 2 ms after 30 ms of unbroken work, while its listener has missed a frame in the last 5 s. Resting always would cost the slowest machine a sixteenth even
when nothing is lost. Loopback drops nothing that way, so what the break saves has not been measured here.

Three workers shared one core, with the portable kernels, on a machine at a load of 60 to 100. Each is one run.

| antennas | while they send | afterwards | sky for a second of the pipeline's CPU: while, afterwards | gaps |
| --- | --- | --- | --- | --- |
| 8, for 50 s | 0.86 of real time | 1.31 | 1.27, 1.92 s | none |
| 10, for 60 s | 0.58 | 0.91 | 0.85, 1.08 s | 16 s, once the disks of 3 GB were full |

So overload only delays, but 90% of the top rate was not shown. Listening took a fifth of the core, which the top rate has to itself, and the second phase included the emptying of the queues, which flatters it.

## A machine that is starved

The first run on 60 real machines with these changes (120 antennas) held a flat lag of 3 s for two minutes, at half load. Then one listener's host withheld three quarters of its core, in lumps of one to three seconds, and the night fell behind for good.

- **It kept coming back as a holder.** Each time it was left out for silence, it returned within seconds, as the first choice of every later change, and stalled its seven antennas again. Its disk was quick and it heard
  enough, which was all that it checked. Now a holder times its own timer. After three hold-ups in 40 s it says that it is starved, is replaced, and is chosen only if no other listener answers. Longer exiles alone (argued) would still
  have cost a stall at each return, and a stall takes many times its length to catch up.
- **Its processes could not leave.** Spares were never given a listener's share, and sources were pinned to it. Now a spare takes the whole share, and reads the antennas from their second holders. It listens to nothing, so it has the time, and
  nothing else moves. Without a spare, a source goes to a holder that is not slow.
- **Its timings said nothing.** Firings are a few percent of a listener's time, so a freeze misses them, or is charged to one, which then looks heavy wherever it goes. In a rehearsal the leader first waited for a checkpoint that
  never came, and then found that a move would save nothing. A listener that holds the job up, on a machine far busier than the median, is now swapped on that evidence alone.

`rehearse.sh` has the fault `starve`. With each worker shown the counters of a one-core machine, a listener that was frozen for 94% of the time was swapped after 34 s, with no gap, and one frozen for 99% after 37 s. That is slow: the queues
fill before a source is late, and then the loss must pay for the replay. The holder knows within 5 s, and could tell the leader.
