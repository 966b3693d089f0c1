# Room for late workers

## The problem

On 400 workers the cores were [mostly idle](../measurements/full-size-at-fbd7538b.md), while every beam waited for whichever machine was slow just then. By the code, the job had about a second to spare in three places:

| cycle | blocks to spare |
| --- | --- |
| beamformer to correlator, on one thread | 1, so a beam waited for 8 ms of correlating that nothing needs for another 10 s |
| the corner turn | 21, of which tokens and credit were each held for up to 10 |
| verdict to gate | 128 with a loan, less 28 to 57. A dump queue that slack had widened before any deadlock was proved never got that loan |

A throwaway prototype, with stages that only sleep and one worker in twenty slow in each 3 s, gave these. Each is of one run.

| prototype | unpaced, times real time | paced, median lag in s |
| --- | --- | --- |
| none | 0.77 | 18, rising |
| the correlator runs last, behind 64 blocks | 0.94 | 7.3, rising |
| windows of 64 blocks | 0.67 | 8.1 |
| those windows, and early loans | 0.94 | |
| all three | 1.07 | 1.7, without the loans |

On real machines it gained no pace, since their spells outlast any queue. So these rules cover the short spells, and buy time for work to move.

## Who runs first

A kind declares `may_wait`, in seconds. The correlator states half an integration, since it shares the calibration loop's 96 blocks with the corner turn.

| rule | verdict |
| --- | --- |
| it runs only when nothing else can, as in the prototype | Not built. Beside any chain that is always ready it would never run, and a checkpoint, a `set` and its own sink would wait for ever |
| it runs once it has waited its declared seconds | Not built. A loop of one token would make a lap in that time, and the promises of 5 s would not hold |
| **it has an eighth of the thread, waits 0.25 s at most, and takes its turn as any other once a writer is blocked on it** | Chosen. To the detector, checkpoints and floors it is only a slow process, so none of them changed |

In the simulator a branch that would need twice its thread for 6 s delays its sibling by under 0.5 s, and by over 2 s without the declaration.

## How deep

A channel between a writer and a reader that each have eight ports or more gets 7 s, as its window and as the reader's share. These are planned, because [slack](slack.md) comes only after a queue has held the job up.

**Floors come first.** A writer keeps a token until its reader's floor has passed it, and a beamformer's floor cannot pass its correlator's. So a night that is catching up keeps 3 + 7 + 5 s of all that it sends.
One factor cuts every deep queue until each worker can keep that in a quarter of its budget, which is about what [loans](loans.md) leave. Without it the simulator's drill ends in a whole restart.

| the full array, as planned | the busiest sends, MB/s | corner turn, s | correlator, s | MiB of shares and windows: a channel's worker; a packer's |
| --- | --- | --- | --- | --- |
| 400 workers of 2 GiB and two threads, with disks, unpaced | nothing is kept | 7 | 5 | 276; 322 |
| paced, with a packer on each worker, as in a live night | 32 | 6.2 | 4.4 | |
| paced, with three packers on a worker | 75 | 2.2, as before | 1.1 | 79; 113 |
| paced, with packets of nine | | 2.1 | 0.7 | 71; 119 |
| paced, with three packers on a worker of one thread and no disk | 45 | 4.5 | 3.3 | 173; 208 |
| 32 workers of 3 GiB, unpaced | nothing is kept | 1.0 | 0.7 | 474 |

So a worker of nine paced antennas has no memory for this. Six of them cross between its threads, and those tokens are kept too.

| other ways to bound what is kept | why not, on paper |
| --- | --- |
| let the depth lie in the writer's own queue, where nothing is kept | the tokens between its threads are then kept for as long, and those are what such a worker lacks room for |
| tell readers to shrink when a writer runs short | credit is never taken back, so the window's tokens would come all the same |
| pause sources while kept tokens are near their limit | a job whose floors never fit would fall behind, where now it only has dearer deaths. It is the way to more depth, if it pauses only while queues are deep |

Deep queues also stay within the discretionary part, and leave half of the budget free when the run starts. Loans, floors and a seat that moves there share that half.

## Wrong guesses

- My first factor counted every channel. One `deal` of gains declares no traffic, was taken to send 39 MB/s for a true 0.4, and cut the whole live night to 2.2 s. Guessed traffic now counts only for the deep channels themselves.
- Every first run keeps tokens until it is found to follow no clock, so the rule cut unpaced jobs too. The planner now goes by a stated `pace`, live sources, or an earlier run. The first run of a kind that is paced under another name therefore has the whole depth.
- I gave the depth to every job. An unpaced one fills it: 30 antennas on six workers had 1,035 MiB resident for 489, and three checkpoints for ten, of 9 to 11 MB each as before. So it needs eight workers.

## Early loans

A branch that is found tight now borrows, as one that has grown does. In the simulator three branches wait 6 s with no deadlock, and their siblings are under 1 s late, where doubling once a second left them 2.5 s late.

## The leader

It used 3.5 times the mean worker's CPU among 400. From 100 seats on it counts as half a worker, so the heaviest processes go elsewhere. With spares it has no seat anyway, unless it listens.

## What each gains

`bench/spells.py` played the recorded speeds for 41 s of sky, with no balancing and without the slowest machines. Each row adds a change to those above it, and is of **one run**. A cell has the paced job's pace, and its median lag.

| | 320 workers | 78 workers |
| --- | --- | --- |
| fbd7538b | 0.49, 23.8 s | 0.76, 10.8 s |
| the correlator may wait (3f254032) | 0.78, 15.9 s | 0.85, 8.3 s |
| the exchange's 7 s (641efc2d), on a host that was too busy to trust | 0.62, 16.8 s | 0.66, 12.1 s |
| early loans (9509bbf1) | 0.78, 17.4 s | 0.81, 8.0 s |
| [rounds](rounds.md), and the leader (d1575499) | 0.77, 18.1 s | 0.94, 3.3 s |

So the first change is nearly all of the gain at full size, where paced generators leave the exchange no deeper than it was. On all 400 the unpaced job took 54.1 s for 65.9, and the paced one's median lag was 13.5 s for 30.6.
None keeps up: the slowest machines then use all of their cores.

These ran by turns on 32 idle cores, three times each, with `bench/observation.py --seed 977`. All saved the same bytes. 9578fe3d has a few other changes, none of them for speed.

| | fbd7538b | 9578fe3d |
| --- | --- | --- |
| MB/s a core: 1,200 antennas, 120 blocks, 32 workers | 49.9, 54.4, 54.8 | 56.9, 60.8, 59.5 |
| its peak, GiB a worker | 1.52 to 1.54 | 1.55 to 1.73 |
| its slowest 1% of deadlock stalls, ms | 96, 33, 4 | 138, 97, 139 |
| MB/s a core: 96 antennas on 8 workers | 240, 256, 214 | 256, 237, 269 |
| 12 antennas on one | 251, 269, 247 | 282, 265, 275 |
| 120 paced antennas on 20 workers, one killed: the most extra lag, s | 0.24, 0.18, 0.22 | 0.14, 0.23, 0.11 |

## Left as it is

- **Packets stay at three.** Nine have been faster on even machines, but a live owner of nine has no memory for any of this depth. They were not measured with it.
- **Early loans also reach the queue from filter to calibrator,** which is tight whenever the calibration loop holds the job up. In one unpaced run each had 128 MiB, and held 50 on average.
  Stopping at three eighths of the budget would leave kept tokens about three sixteenths, and not the quarter that the plan counts on. So where there are floors, a loan to a queue that has not grown leaves half.
  That is reckoned from the code: no drill shows the difference, and the figures above are from before it. A seat that moves there may still find no room.
- Starting depths and loans can use the discretionary part up, and other queues of that worker then gain no slack.
