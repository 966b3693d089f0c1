# One machine as a cluster

Twice a change won on one machine and not on 400 workers. The last was deeper queues, which took the lag from 18 s to 1.3 with sleeping stages, and gained nothing on real machines.
A cluster is too dear to try every idea on, so `bench/spells.py` is meant to predict one.

## Options

| option | verdict |
| --- | --- |
| Real stages on 400 workers of one machine | The cores are shared, so no worker is slower than another, and 3% are idle against 72% |
| Sleeping stages, with one worker in twenty slow for 3 s | It promised 1.4 times the pace from deep queues. Real spells outlast any queue |
| A fluid model of the recorded speeds | Within 20% for the release, but a quarter too fast with deep queues. It runs none of the runtime, so it cannot judge a change to that |
| Stopping processes by signals or cgroups | Not built. A sleep passes while its process is stopped, and two sleepers do not compete |
| **The real runtime, with its CPU time charged to reckoned machines** | chosen |

`bench/hollow` is a binary of its own. It swaps seven kinds' instances and keeps their declarations, and takes the place of the C library's reads, writes and clocks.
The product's only change is that tokens which pack to nothing share their memory. Otherwise the deep queues would take 80 GB (reckoned).

## What the earlier models lacked

- **The cost.** The record has 0.71 cores a machine at 0.8 of real time, or 0.88 for a second of sky. The fluid model charged 0.65. Two thirds of it is the network, which the sleeping stages charged 2.5 ns a byte, against the 6.5 that a bare program took.
  At that cost a machine with a fifth of its four cores cannot reach real time, and one of the 202 had a mean of 0.21 for the whole record.
- **Sharing.** Two workers, their node threads, keepers and gatherers, and the tunnel all take turns on four cores. Any thread that reads or writes pays, so heartbeats and floors are slow there too.
- **Stalls.** A machine runs for its part of each 50 ms, and stands still for the rest. That period is a guess.

They were added together, so I cannot say what each gains. The costs were reckoned from the cluster's own table before the first run, and were not tuned afterwards.
They are 1.6 times a stage's declared cost, 6.5 ns a byte and 75 µs a call at each end, and 0.14 cores with no job.

## The fit

Each figure is of a single run of 41 s of sky, without balancing, on 32 cores of a Zen 3. Lags are medians. The prototype had all four kinds of slack, with rounds of 8.

| machines | build | unpaced: cluster | here | paced: cluster | here |
| --- | --- | --- | --- | --- | --- |
| all | fbd7538b | 66.0 s | 65.9 and 61.9 s | 19 s, rising; a worker was lost | 31 s, rising; 3 recoveries |
| all | prototype | 65.4 s | 74.3 and 64.7 s | 24 s | 25 s, rising; 5 recoveries |
| without 40 | fbd7538b | 50.5 s | 50.7 and 66.4 s | 7.1 s, rising | 24 s, rising |
| without 40 | prototype | 50.8 s | 42.2 s | 4.5 s | 15 s |

So it shows no gain from the prototype on all machines, and a rising lag. Without the slowest 40, one run was 1.2 to 1.3 times as fast, and the other no faster.
That other one had balancing on, though nothing moved. The difference was not traced, and `--seed` may not fix who gets which seat. **So compare at least three runs of each build.**
**It misses twice more.** Without 40 it gives the prototype a gain of 1.2 that the cluster did not show, and its lags there are three times too long. The speeds during those runs were not recorded.

The close times are partly luck. The cluster took about 2 s longer to start and 8 s to save its last output, and its pace between was about 0.8, against 0.74 and 0.80.
And I changed the choice of the 40 after seeing a result. Chosen by 40 other seconds of the record, two of the slowest stayed in, and the runs took 75.1 and 61.1 s. `--without` goes by the whole record.

It leaves out the store's delays, TLS and its handshakes, the network's latency, disks, live input, and pulses with their dumps and late verdicts. Kept samples take less memory than they would.
A machine's speed does not depend on its load. If the real cores are short, sleeps end late and every figure is too bad, so it says when that happens.

## What failed

- `--small` first charged 250 µs a call, to make up for its fewer connections. It then showed a gain of 1.65 times from the prototype, where the full size showed none. It now charges 50 µs.
- On a host that withheld its own cores, a run that takes 50.7 s had not finished after 62. The warning showed that.
- `--channels 64` makes blocks shorter, and with a lower rate adds heavy stages, so the small shape has fewer antennas instead.

## The changes for slack

Paced, without 40, one run each. Each row adds to those above it.

| build | 320 workers: pace, median lag | `--small`, 78 workers |
| --- | --- | --- |
| fbd7538b | 0.49, 23.8 s | 0.76, 10.8 s |
| the correlator may wait | 0.78, 15.9 s | 0.85, 8.3 s |
| seven seconds in the corner turn | the real cores were short | the same |
| early loans | 0.78, 17.4 s | 0.81, 8.0 s |
| rounds, and half a seat for the leader: d1575499 | 0.77, 18.1 s | 0.94, 3.3 s |
| the prototype instead | 0.77, 14.8 s | 0.84, 6.5 s |

Both shapes put the release last. The small one shows a gain from rounds that the large one does not.
On all machines, d1575499 took 54.1 s unpaced, and had a median lag of 13.5 s, still rising.

## What binds

Of 50e6872e, on all machines.

| run | result |
| --- | --- |
| unpaced, two seeds | 55.2 and 54.5 s: 1.14 to 1.19 times as fast as fbd7538b |
| unpaced, with balancing | 269 of 391 beams after 75 s, with one move. fbd7538b had 199, with three |
| unpaced, with every machine at 0.75 | **16.4 s,** at 3.1 times real time, with no move |
| paced | a median lag of 20 s, rising, with 5 recoveries |
| paced, with balancing | 14 s, rising, with 5 moves and 2 recoveries |
| paced, with correlators whose state is 64 bytes | 14 s, rising, with 3 recoveries |
| paced, with every machine at 0.75, about the record's mean | **1.5 s and flat;** 2.6 s for the slowest 1% |

- **No cycle binds now, but two or three machines do.** In 17 of 18 looks, one had at least 3.9 of its four cores taken. The mean machine had 1.2. They are the same machines with both seeds. So the next step is to [take work from them](a-copy-of-a-late-seat.md).
- **Balancing does harm to an unpaced job.** A move for one slow machine restarts it whole from its checkpoint, and by then another machine is slow. None of the four runs that moved had finished after 75 s.
- **The network is most of their work:** 0.35 cores a machine, against 0.18 for the stages. A quicker kernel gains little.
- **A paced job costs more than an unpaced one:** 0.53 to 0.66 core-seconds of network a machine for a second of sky, against 0.42. Floors come by the clock, so the later a job is the more each second of sky pays for them. Small states took 0.66 to 0.57.
- **Slow workers are taken for lost** in every paced run on all machines, and replay where cores are shortest. That may be overstated, since here a node's thread has no priority over lanes.
- **The start is slow.** The first beam comes after 1.3 to 2 s, but the fifth after about 3.3. Even machines take 1.1 and 1.7 s. The cause was not traced.
- **Even machines miss 1.2 s** before the store has added anything.
- Gatherers do not bind here: the job ends about a second after its last beam, against 8 s on the cluster. So it cannot judge changes to the store's path.
