# Where the time goes when late seats move

## The questions

In [the replay](../decisions/one-machine-as-a-cluster.md), the first build that moved seats was worse than 68b224c4: its workers fell silent, and the job restarted. But the replay is too gloomy on paced runs even without moves. So:

1. On real machines, do moves help or harm, paced and unpaced, and is a copy better than a plain move?
2. Do paced puts, chosen gatherers and settled holders show at full size?

That needs 202 machines for workers, 16 for MinIO, three for etcd and a client. A live night needs 32 senders too.

## The first build that moves seats

**On calm machines, the moves of f1cd03f7 gained nothing, and once did harm. No worker fell silent, and the job never restarted.**

The shape and the sky were [as before](full-size-with-slack.md), but some of these machines lacked AVX-512, and the stages took half as much CPU again. The runs are numbered in their order. "No moves" is `--no-balancing`.
The network was not measured here, so the workers' limit takes its rate from [the cluster before](first-live-night-with-slack.md).

### Paced

|  | 1, copies | 2, no moves | 5, plain moves | 6, copies | 7, no moves |
| --- | --- | --- | --- | --- | --- |
| workers; seconds of sky; pace | 400; 41.0; 1.0 | 400; 41.0; 1.0 | 400; 41.0; 1.0 | 400; 41.0; 1.0 | 400; 41.0; 1.0 |
| it took | **44.9 s** | **44.5 s** | **47.2 s** | **46.0 s** | **46.6 s** |
| digest | 0eee362393fd81aa | 0eee362393fd81aa | 0eee362393fd81aa | 0eee362393fd81aa | 0eee362393fd81aa |
| recoveries and moves | lives 10, whole restarts 0, copies dropped 2 | lives 0, whole restarts 0, copies dropped 0 | lives 13, whole restarts 0, copies dropped 0 | lives 9, whole restarts 0, copies dropped 0 | lives 0, whole restarts 0, copies dropped 0 |
| the first beam | 2.9 s | 1.4 s | 2.1 s | 1.8 s | 1.3 s |
| lag of beams: median; slowest 1% | 1.68; 4.54 s, of 391 | 1.26; 2.59 s, of 391 | 2.18; 3.74 s, of 391 | 1.69; 3.64 s, of 391 | 1.69; 3.18 s, of 391 |
| its median in each fifth | 3.4, 1.7, 1.4, 1.3, 2.0 | 1.2, 1.3, 1.2, 1.2, 1.3 | 3.2, 2.5, 1.8, 1.7, 1.9 | 2.8, 1.6, 1.2, 1.5, 1.8 | 2.3, 1.8, 1.5, 1.5, 1.9 |
| the workers' limit | 8.9 s | 8.2 s | 8.7 s | 8.8 s | 8.7 s |
| the store's limit, at its best three seconds' rate | 12.0 s | 12.3 s | 14.0 s | 13.4 s | 14.5 s |
| GB saved; sent to the store | 11.0; 11.3 | 11.0; 11.4 | 11.0; 11.4 | 11.0; 11.9 | 11.0; 11.5 |
| the store's cores | 5.9 | 5.8 | 5.5 | 6.4 | 5.7 |
| begun: half, 90%, last machine | 3.4, 4.3, 4.8 s | 2.8, 2.9, 3.0 s | 3.2, 3.8, 29.1 s | 3.0, 4.0, 4.1 s | 2.5, 2.7, 3.6 s |
| half computed | 21.7, 22.8, 28.5 s | 21.9, 22.8, 23.8 s | 22.4, 22.9, 36.1 s | 22.1, 23.0, 28.2 s | 22.3, 22.9, 24.0 s |
| computed | 41.7, 42.0, 42.9 s | 41.9, 42.1, 43.0 s | 42.3, 42.6, 43.5 s | 42.0, 42.3, 43.3 s | 41.9, 42.6, 43.3 s |
| sent, by then to the store | 42.6, 44.5, 44.8 s | 42.2, 44.0, 44.2 s | 43.3, 46.4, 46.9 s | 43.0, 45.2, 46.0 s | 43.7, 45.7, 46.5 s |
| up to the 90%: computing | 12.2% | 11.7% | 12.2% | 12.2% | 12.0% |
| up to the 90%: kahn's sockets | 3.6% | 2.7% | 3.2% | 3.2% | 3.1% |
| up to the 90%: kahn's other threads | 1.3% | 1.3% | 1.3% | 1.3% | 1.2% |
| up to the 90%: outside kahn | 13.5% | 12.6% | 13.6% | 13.3% | 13.1% |
| up to the 90%: disks | 0.1% | 0.1% | 0.1% | 0.1% | 0.1% |
| up to the 90%: withheld by the hosts | 4.1% | 2.1% | 3.7% | 4.1% | 3.7% |
| up to the 90%: idle | 65.2% | 69.5% | 65.9% | 65.8% | 66.9% |
| the last tenth; all: share of their CPU given | 92%; 90% | 92%; 94% | 97%; 91% | 90%; 90% | 92%; 91% |
| the last tenth; all: seconds computed | 21.8; 20.4 | 18.9; 19.4 | 22.1; 20.6 | 19.7; 20.4 | 24.2; 20.2 |
| a worker's peak memory | 1074 MiB | 919 MiB | 1066 MiB | 1059 MiB | 954 MiB |
| the sinks waited for | network 63%, cpu 19%, clock 11%, store 7% | network 49%, clock 30%, store 12%, cpu 9% | network 51%, cpu 42%, silence 5%, store 1%, clock 1% | network 54%, cpu 30%, store 5%, clock 2% | network 78%, cpu 12%, store 5%, clock 5% |
| of waits for workers, for the tenth that was slowest just then | 23% | 31% | 11% | 21% | 59% |
| a plain put of 256 kB: median; slowest 1% | 0.05; 0.30 s, of 148 | 0.04; 0.25 s, of 150 | 0.04; 0.59 s, of 155 | 0.04; 0.86 s, of 128 | 0.04; 1.12 s, of 149 |
| `status` with `workers` | 1.06; 2.34 s, of 16; 0 failed | 1.00; 2.57 s, of 16; 0 failed | 0.96; 4.71 s, of 16; 0 failed | 1.31; 3.15 s, of 14; 0 failed | 1.18; 3.01 s, of 15; 0 failed |

### Unpaced

|  | 3, copies | 4, no moves | 8, copies | 9, no moves |
| --- | --- | --- | --- | --- |
| workers; seconds of sky; pace | 400; 41.0; none | 400; 41.0; none | 400; 24.1; none | 400; 41.0; none |
| it took | **29.4 s** | **32.2 s** | **51.2 s**, cancelled | **29.3 s** |
| digest | 0eee362393fd81aa | 0eee362393fd81aa | cb7bb2bb148f773e | 0eee362393fd81aa |
| recoveries and moves | lives 1, whole restarts 0, copies dropped 10 | lives 0, whole restarts 0, copies dropped 0 | lives 15, whole restarts 0, copies dropped 1 | lives 0, whole restarts 0, copies dropped 0 |
| the first beam | 1.0 s | 1.4 s | 1.6 s | 1.0 s |
| the workers' limit | 8.9 s | 9.0 s |  | 9.1 s |
| the store's limit, at its best three seconds' rate | 10.4 s | 9.8 s | 7.3 s | 14.8 s |
| GB saved; sent to the store | 11.0; 11.3 | 11.0; 11.3 | 4.9; 5.1 | 11.0; 11.5 |
| the store's cores | 6.7 | 6.6 | 3.5 | 7.3 |
| begun: half, 90%, last machine | 2.9, 3.2, 3.4 s | 3.0, 3.9, 4.1 s | 2.7, 3.7, 4.6 s | 2.8, 3.7, 3.8 s |
| half computed | 15.2, 16.2, 17.0 s | 15.1, 16.1, 17.1 s | 21.0, 22.0, 32.7 s | 12.1, 13.0, 13.8 s |
| computed | 25.2, 26.0, 26.6 s | 28.9, 29.2, 30.1 s | 50.9, 51.1, 51.2 s | 23.9, 24.2, 25.2 s |
| sent, by then to the store | 27.1, 28.9, 29.4 s | 30.8, 32.0, 32.1 s | 50.9, 51.1, 51.2 s | 26.9, 28.1, 28.9 s |
| up to the 90%: computing | 19.3% | 16.5% | 7.2% | 20.0% |
| up to the 90%: kahn's sockets | 6.0% | 4.8% | 2.5% | 5.5% |
| up to the 90%: kahn's other threads | 1.5% | 0.3% | 1.2% | 0.3% |
| up to the 90%: outside kahn | 17.0% | 14.3% | 10.8% | 16.1% |
| up to the 90%: disks | 0.1% | 0.1% | 0.1% | 0.1% |
| up to the 90%: withheld by the hosts | 3.3% | 4.1% | 2.7% | 4.3% |
| up to the 90%: idle | 52.8% | 59.9% | 75.6% | 53.7% |
| the last tenth; all: share of their CPU given | 92%; 94% | 86%; 92% | 88%; 91% | 92%; 92% |
| the last tenth; all: seconds computed | 19.8; 19.4 | 18.4; 18.9 | 12.8; 14.6 | 21.0; 18.9 |
| a worker's peak memory | 1061 MiB | 930 MiB | 1106 MiB | 912 MiB |
| the sinks waited for | cpu 47%, network 40%, store 2% | network 67%, cpu 20%, store 3% | network 86%, cpu 14%, store 1% | network 51%, cpu 34%, store 1% |
| of waits for workers, for the tenth that was slowest just then | 9% | 68% | 28% | 63% |
| a plain put of 256 kB: median; slowest 1% | 0.04; 0.23 s, of 95 | 0.04; 0.22 s, of 106 | 0.03; 0.35 s, of 168 | 0.05; 0.46 s, of 99 |
| `status` with `workers` | 0.86; 2.30 s, of 11; 0 failed | 0.89; 2.24 s, of 12; 0 failed | 0.96; 2.01 s, of 18; 0 failed | 1.72; 3.36 s, of 10; 0 failed |

### Why the last were last

- **The start.** In every run that could move, but the third, 5 to 10 seats moved within the first 6 s, many from workers with over half the usual speed. The first fifth then lagged by about 3 s, against 1.2 and 2.3.
- **A host.** From 29 s on, run 8 waited mostly for the links of one worker that had a guest. Nothing was withheld from its machine, so it was never relieved.
- **Memory.** Run 3 dropped 8 of its 11 copies, since their writers had let kept tokens go.
- **The store.** Workers offered it 1.01 to 1.07 times the output and checkpoints that it took. The last output ended 1.2 to 3.7 s after the computing, against up to 9 s before.

## The questions for the second build

Seats now move only for what they have cost the job, and relays are on. The machines above were calm, so:

1. With six machines left a fifth of their cores for 25 s, does a copy or a plain move keep the lag down?
2. How does the build compare with fbd7538b, by turns?
3. Does the lag hold with a dozen machines cut off from half of the others?
4. What is the lag of a live night now that holders settle, and does a later job read the same bytes?

## The second build, on rough hosts

**Moves made the lag worse here too, so busy hosts and copies are now off by default. No paced or live run kept up, in either build.**

0fb94627 ran on Zen 4 machines whose hosts withheld 11 to 21% of the time, and more as the runs went on. In the live run 65 machines lost over a core, against 2 in [the first live night](first-live-night-with-slack.md).
So these figures cannot be compared with the other clusters'. Each is of one run. The workers' limit again takes the network's rate from that night's cluster.

### Six slowed machines

From about the sixth second, `fleet.fault slow --share 0.2` struck six machines for 25 s. Seats could go to busy workers.

|  | 1, copies | 2, no moves | 3, plain moves |
| --- | --- | --- | --- |
| workers; seconds of sky; pace | 400; 41.0; 1.0 | 400; 41.0; 1.0 | 400; 28.1; 1.0 |
| it took | **67.0 s** | **59.8 s** | **67.9 s**, cancelled |
| digest | 0eee362393fd81aa | 0eee362393fd81aa | ed2ef50a5da58bdd |
| recoveries and moves | lives 23, whole restarts 0, copies dropped 12 | lives 0, whole restarts 0, copies dropped 0 | lives 21, whole restarts 1, copies dropped 0 |
| the first beam | 3.2 s | 2.4 s | 2.6 s |
| lag of beams: median; slowest 1% | 20.05; 22.12 s, of 391 | 12.75; 15.51 s, of 391 | 23.06; 37.07 s, of 296 |
| its median in each fifth | 10.6, 18.4, 20.2, 20.4, 21.2 | 4.1, 10.4, 14.1, 13.1, 12.7 | 2.2, 4.6, 23.0, 27.8, 34.0 |
| the workers' limit | 8.8 s | 8.8 s |  |
| the store's limit, at its best three seconds' rate | 16.0 s | 16.5 s | 11.4 s |
| GB saved; sent to the store | 11.0; 11.4 | 11.0; 11.5 | 5.7; 6.1 |
| the store's cores | 4.6 | 5.2 | 3.7 |
| begun: half, 90%, last machine | 3.3, 4.5, 6.3 s | 3.2, 3.6, 5.3 s | 2.6, 3.0, 18.8 s |
| half computed | 39.7, 40.7, 44.5 s | 33.1, 34.3, 36.1 s | 32.0, 37.8, 45.0 s |
| computed | 62.0, 62.7, 63.5 s | 52.7, 53.2, 55.3 s | 67.3, 67.7, 67.8 s |
| sent, by then to the store | 62.7, 66.0, 66.9 s | 57.3, 58.7, 59.5 s | 67.2, 67.7, 67.8 s |
| up to the 90%: computing | 6.3% | 7.2% | 5.0% |
| up to the 90%: kahn's sockets | 2.9% | 2.5% | 2.1% |
| up to the 90%: kahn's other threads | 0.9% | 0.9% | 0.9% |
| up to the 90%: outside kahn | 11.6% | 11.9% | 10.6% |
| up to the 90%: disks | 0.1% | 0.1% | 0.1% |
| up to the 90%: withheld by the hosts | 13.0% | 12.5% | 11.4% |
| up to the 90%: idle | 65.1% | 64.9% | 69.8% |
| the last tenth; all: share of their CPU given | 68%; 69% | 56%; 69% | 75%; 68% |
| the last tenth; all: seconds computed | 14.1; 15.8 | 15.4; 15.2 | 13.7; 13.5 |
| a worker's peak memory | 1207 MiB | 1167 MiB | 1074 MiB |
| the sinks waited for | network 63%, cpu 31%, store 1% | cpu 63%, network 32%, store 5% | network 56%, cpu 31%, silence 12%, store 1% |
| of waits for workers, for the tenth that was slowest just then | 43% | 40% | 10% |
| a plain put of 256 kB: median; slowest 1% | 0.06; 0.45 s, of 202 | 0.05; 0.81 s, of 180 | 0.07; 0.46 s, of 200 |
| `status` with `workers` | 1.12; 3.13 s, of 22; 0 failed | 1.07; 3.20 s, of 20; 0 failed | 1.15; 2.52 s, of 22; 0 failed |

- The pause of a takeover was 11 to 32 ms among the first dozen, and that of a plain move 80 to 660 ms. But the slowed machines' seats moved only at 15 s and later by copies. Ten others had moved first, and 12 copies were dropped in all, at least seven for lack of kept tokens.
- Run 3 restarted whole, since a writer no longer had the tokens that a moved seat needed.
- With no moves the lag also stayed at 13 s after the slowness had ended. So the job had no pace to spare on these hosts.

### By turns with fbd7538b

Both had `--no-balancing`. Runs 5 to 7 were ended after about 64 s, when the next run began by a schedule that was too tight. So only these figures of theirs count.

| | 0fb94627 | fbd7538b |
| --- | --- | --- |
| unpaced, runs 4 and 5 | finished in 37.3 s | 264 of 391 beams by then |
| paced, runs 6 and 7: beams by then | 366 | 236 |
| their lag: median; slowest 1% | 10.3; 23.6 s, rising | 20.3; 39.5 s, rising |

### Unpaced, cut and live

These had `--no-balancing` too. In run 8, twelve machines were cut off from half of the others from the 11th second on. Run 9 had `--silence 0.5`.

|  | 4, unpaced | 8, paced, with a cut | 9, live |
| --- | --- | --- | --- |
| workers; seconds of sky; pace | 400; 41.0; none | 400; 28.7; 1.0 | 400; 3.5; 1 |
| it took | **37.3 s** | **61.6 s**, cancelled | **68.6 s**, cancelled |
| digest | 0eee362393fd81aa | 5fc578edafc7fa39 | 6784dd9e7d3917c6 |
| recoveries and moves | lives 0, whole restarts 0, copies dropped 0 | lives 2, whole restarts 0, copies dropped 0 | lives 3, whole restarts 0, copies dropped 0 |
| the first beam | 2.6 s | 6.7 s | 47.2 s |
| lag of beams: median; slowest 1% |  | 25.43; 30.79 s, of 296 | 47.14; 62.72 s, of 61 |
| its median in each fifth |  | 17.3, 18.6, 25.2, 28.7, 28.2 | 47.1, 47.2, 46.3, 47.2, 62.4 |
| the store's limit, at its best three seconds' rate | 18.9 s | 17.3 s | 2.2 s |
| GB saved; sent to the store | 11.0; 11.4 | 6.4; 6.8 | 0.1; 2.0 |
| the store's cores | 7.2 | 4.7 | 11.1 |
| begun: half, 90%, last machine | 2.9, 3.4, 5.2 s | 3.3, 4.6, 17.4 s | 2.3, 3.3, 6.3 s |
| half computed | 17.0, 17.8, 19.3 s | 40.7, 41.6, 43.1 s | 48.4, 49.3, 56.1 s |
| computed | 28.8, 29.3, 30.0 s | 61.1, 61.5, 61.5 s | 68.2, 68.5, 68.6 s |
| sent, by then to the store | 32.7, 36.1, 37.0 s | 61.0, 61.5, 61.5 s | 68.2, 68.5, 68.6 s |
| up to the 90%: computing | 11.5% | 5.5% | 1.6% |
| up to the 90%: kahn's sockets | 3.6% | 2.7% | 5.2% |
| up to the 90%: kahn's other threads | 0.3% | 0.8% | 0.7% |
| up to the 90%: outside kahn | 12.3% | 10.8% | 19.4% |
| up to the 90%: disks | 0.1% | 0.2% | 8.7% |
| up to the 90%: withheld by the hosts | 12.0% | 17.1% | 21.3% |
| up to the 90%: idle | 60.2% | 62.9% | 43.2% |
| the last tenth; all: share of their CPU given | 71%; 75% | 68%; 61% | 60%; 65% |
| the last tenth; all: seconds computed | 12.9; 13.2 | 14.2; 13.6 | 4.9; 4.3 |
| a worker's peak memory | 876 MiB | 1037 MiB | 1162 MiB |
| the sinks waited for | network 58%, cpu 19%, store 1% | network 47%, cpu 24%, store 23%, silence 6% | holder 72%, input 23%, cpu 4%, network 1% |
| of waits for workers, for the tenth that was slowest just then | 53% | 28% | 30% |
| a plain put of 256 kB: median; slowest 1% | 0.09; 0.96 s, of 96 | 0.09; 1.25 s, of 159 | 0.13; 3.04 s, of 182 |
| `status` with `workers` | 1.49; 4.22 s, of 11; 0 failed | 1.34; 4.24 s, of 18; 0 failed | 4.49; 10.26 s, of 14; 0 failed |
| the workers' limit | 8.0 s |  |  |

- **The cut.** Streams took 6,600 new paths, 3,800 of them in one second, and the job went on saving. No worker of the twelve machines was replaced. Two of a starved machine were, one before the cut.
  The job was 17 s behind from its start, so this does not show what the cut added.
- **The live night failed.** Its first beam took 47 s. Holders changed about 5,000 times, and the sinks waited for holders 72% of the time. Workers also went through relays to the store or etcd 429 times, with no link cut.
  No other build ran live on these hosts. So it is not known how much of this is due to them, to the shorter `--silence`, or to [the holders' new rules](../decisions/holders-settle.md) and [relays](../decisions/relays.md). **That comparison comes first next time.**
- The bytes of no live run were checked. Gap events place at most 4,000 ranges each, which was under a tenth of the gaps. A second job was meant to read the same samples, but `--start` does not do that for the simulated sky.

## Wrong guesses

- That the fluid model's ranking would hold. It charges a guest nothing but CPU. Here a move also needs kept tokens, loans and 400 new streams, all when memory and cores are shortest.
- That a machine's speed tells whether it is a good host. Jobs mostly wait for the `network` of starved machines, and some hosts with guests were named next.

## What stands in the way

The workers are idle for 53 to 76% of the time in generators' runs, and wait for the slowest machines' links. On calm hosts slack alone meets the floors of lag. On rough ones nothing yet does.
A move can help only once a guest has its memory and loans before it comes, and its writers keep their tokens for it.
