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
