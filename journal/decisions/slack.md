# Slack: capacity for speed

## The problem

On 400 machines, the observation with no stated capacity ran at 69% of its speed with generous ones, while no worker held over 650 MiB.
A queue was grown until its deadlock went, and no further. But a cycle of queues carries only its *spare* capacity in each lap: a dump queue
of 32 MiB holds 6.7 s of sky, a long verdict needs 6, and a lap over the network takes a second or more. Decay made it worse. It took a
queue that was full and moving for one behind a fast writer, and halved it every 10 s.

## Which queues

| rule | verdict |
| --- | --- |
| Every queue whose writer blocks, while the thread is idle, gets some seconds of its traffic | Not built. Behind plain backpressure every queue of a chain would fill, so 40 hops would hold two minutes of work, and checkpoints would wait for it |
| Measure each cycle's lap with probes | Not built. It costs messages, and Little's law makes the lap look as long as the queue is, whatever the network |
| A queue that is full *while its reader waits for another input*, on a cycle, on a thread with idle time | Chosen |

The chosen rule limits itself. If the other branch is truly the slow one, the fork blocks on that branch once the short one has room for
all that it holds, and the short one is no longer full.

## How much

Once a second such a queue gains up to three times its share, until its slack is three seconds of its measured traffic. While the queue
limits the rate, that traffic is its share over the lap, so it rises for any lap under three seconds, and stops when the rate does. All of it
comes from the discretionary part of the budget, shared in proportion to the wishes, so the half that backlogs are promised is untouched.
Slack is not saved in checkpoints, and is the first thing that a queue gives up.

## Who gets it

With writes gathered, 400 machines fell to 0.24 of real time. One dump queue of 1,200 had never grown: its first 8 MiB and its slack happened to just hold a verdict's
delay, so it never deadlocked. It carried little, so three seconds of its traffic was little, and the rule that should have freed it was held down by the rate that it
had caused. Meanwhile every queue and window around it filled, asked for slack too, and used the budget up.

So there are now three ranks (957c506). A fork's branch comes first, and may double up to four horizons or 128 tokens, whatever its rate. Other queues leave half of the
discretionary part, and windows, which never shrink, leave three quarters. The same run then made 0.85.

## Against generous capacities

The first such run hung, because stated capacities were cut down with nothing to restore them. With that mended, on 400 machines, 90 MiB for each dump queue and no detection made about 1.6 times real time
when steady. Unsized queues made about 1.3, which is 82%. A dump queue then has about 48 MiB, since a station's worker runs out of its discretionary part. Stations that are ahead fill theirs and stop, so the job
rides out a slow station for only about 5 s.

A third of that part goes to the first windows. A deadlock leaves those empty, so 1562643 stopped counting them. The next run made 1.3 again, on a cluster that was by then getting slower. That shows no gain,
and it thins the margin of the promise to backlogs, so it was taken out. It deserves a run on steadier machines. Which of capacity and detection makes the difference was not separated either.

## Windows

A channel between shards is also limited by its window, for which the writer's worker pays. The writer cannot tell a short window from a slow
reader: credit is issued when the queue has drained by half, so a reader that is far behind also looks as if it kept up. So the writer doubles a
window that has held it up, the reader's share follows only if the reader is waiting for input, and the writer doubles again only once it has.
Behind a slow reader that wastes one step.
