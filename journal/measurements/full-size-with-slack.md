# Where the time goes with slack, calmer stores and streams that resume

[The questions](full-size-at-fbd7538b.md#the-question-for-the-next-cluster) were how 6c56fcaa compares with fbd7538b on the same machines, and whom the job then waits for.

**It is faster when no machine is very slow, and no better when one is. The workers are still idle for 57 to 77% of the time.** The slowest machines account for much of the waiting, but not for all of it.

202 virtual Zen 4 machines of four cores ran 404 workers, with `--threads 2 --memory 2GiB --disk-size 11GB`, TLS and a domain for each eight machines. There were 16 MinIO servers and three members of etcd.
Generators made 41 s of sky with `--seed 70208`. The builds ran by turns in the order of their numbers, the new one first, each on fresh workers and a fresh store. These hosts were calmer than [the last ones](full-size-at-fbd7538b.md):
they withheld 4 to 7% of the time, against 11. The changes went in together, so this does not separate them; [one machine](../decisions/one-machine-as-a-cluster.md) does in part. `fleet.table` printed the tables.

The workers' limit is the stages' core-seconds on the cores that the hosts gave, plus the corner turn at the rate that `fleet.network` had moved. The store's is the output at the rate of that run's best three seconds. They overlap, so the larger counts.

## Unpaced

Runs 3 had `--no-balancing`, and run 7 had `--packet-inputs 9`. The best run took **3.2 times the limit,** against 4.6 for the best of fbd7538b.

|  | 6c56fcaa, 1 | fbd7538b, 1 | 6c56fcaa, 3 | fbd7538b, 3 | 6c56fcaa, 5 | fbd7538b, 5 | 6c56fcaa, 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| workers; seconds of sky; pace | 400; 41.0; none | 400; 41.0; none | 400; 41.0; none | 400; 41.0; none | 400; 41.0; none | 400; 41.0; none | 400; 41.0; none |
| it took | **22.4 s** | **53.4 s** | **36.1 s** | **44.1 s** | **100.5 s**, cancelled | **53.3 s** | **43.9 s** |
| digest | 0eee362393fd81aa | 0eee362393fd81aa | 0eee362393fd81aa | 0eee362393fd81aa | 85fb17ee78c49a79 | 0eee362393fd81aa | 0eee362393fd81aa |
| recoveries and moves | lives 0, whole restarts 0 | lives 0, whole restarts 2 | lives 0, whole restarts 0 | lives 0, whole restarts 0 | lives 0, whole restarts 2 | lives 0, whole restarts 0 | lives 0, whole restarts 2 |
| the first beam | 1.2 s | 1.2 s | 1.4 s | 1.6 s | 1.7 s | 1.9 s | 0.9 s |
| the workers' limit | 7.0 s | 5.3 s | 7.2 s | 7.3 s |  | 7.2 s | 7.1 s |
| the store's limit, at its best three seconds' rate | 6.7 s | 8.6 s | 7.9 s | 9.6 s | 7.5 s | 9.9 s | 8.8 s |
| GB saved; sent to the store | 11.0; 12.1 | 11.0; 11.0 | 11.0; 12.3 | 11.0; 12.6 | 10.6; 12.0 | 11.0; 21.5 | 11.0; 13.8 |
| the store's cores | 7.7 | 4.7 | 5.8 | 5.5 | 2.9 | 6.7 | 5.5 |
| begun: half, 90%, last machine | 2.0, 2.6, 3.3 s | 2.3, 2.7, 9.8 s | 1.6, 2.1, 2.6 s | 3.3, 3.6, 4.6 s | 2.7, 3.3, 3.8 s | 3.2, 3.6, 4.5 s | 2.0, 2.4, 17.9 s |
| half computed | 9.3, 9.7, 10.5 s | 32.3, 35.3, 37.5 s | 15.5, 15.9, 17.0 s | 19.1, 19.8, 20.8 s | 57.6, 60.9, 80.9 s | 16.2, 16.7, 17.5 s | 18.1, 20.4, 27.3 s |
| computed | 19.3, 19.7, 20.1 s | 49.9, 50.2, 50.6 s | 26.1, 26.5, 26.8 s | 36.0, 36.3, 37.3 s | 98.0, 98.2, 98.6 s | 26.1, 26.4, 26.7 s | 35.7, 36.1, 36.5 s |
| sent, by then to the store | 20.3, 21.3, 21.8 s | 50.3, 51.3, 52.4 s | 27.6, 28.6, 35.9 s | 36.4, 37.8, 42.3 s | 98.3, 100.1, 100.5 s | 28.9, 38.0, 53.3 s | 37.0, 39.0, 43.1 s |
| up to the 90%: computing | 15.6% | 11.2% | 12.4% | 9.3% | 6.2% | 12.4% | 16.3% |
| up to the 90%: kahn's sockets | 5.3% | 4.4% | 3.9% | 2.7% | 2.2% | 3.5% | 4.2% |
| up to the 90%: kahn's other threads | 0.4% | 0.2% | 0.3% | 0.3% | 0.2% | 0.3% | 0.3% |
| up to the 90%: outside kahn | 15.0% | 12.5% | 13.4% | 12.5% | 9.8% | 14.3% | 15.2% |
| up to the 90%: disks | 0.1% | 0.1% | 0.1% | 0.1% | 0.1% | 0.1% | 0.1% |
| up to the 90%: withheld by the hosts | 3.7% | 3.5% | 5.0% | 5.8% | 4.6% | 5.3% | 6.6% |
| up to the 90%: idle | 60.0% | 68.1% | 64.9% | 69.3% | 76.9% | 64.0% | 57.3% |
| the last tenth; all: share of their CPU given | 91%; 93% | 86%; 91% | 86%; 88% | 81%; 86% | 77%; 85% | 82%; 88% | 76%; 87% |
| the last tenth; all: seconds computed | 12.8; 12.1 | 23.5; 22.4 | 14.4; 13.0 | 13.9; 13.5 | 25.6; 24.6 | 14.3; 13.0 | 23.9; 23.5 |
| a worker's peak memory | 886 MiB | 818 MiB | 898 MiB | 685 MiB | 877 MiB | 682 MiB | 980 MiB |
| the sinks waited for | network 63%, cpu 21%, store 2% |  | network 55%, cpu 24% |  | network 71%, cpu 29%, store 1% |  | network 46%, cpu 41%, store 4% |
| of waits for workers, for the tenth that was slowest just then | 68% |  | 75% |  | 34% |  | 30% |
| a plain put of 256 kB: median; slowest 1% | 0.03; 1.78 s, of 74 | 0.03; 0.49 s, of 175 | 0.03; 0.41 s, of 120 | 0.03; 0.54 s, of 147 | 0.03; 0.21 s, of 335 | 0.03; 14.70 s, of 73 | 0.04; 0.73 s, of 135 |
| `status` with `workers` | 0.88; 2.47 s, of 9; 0 failed | 0.68; 2.65 s, of 20; 0 failed | 0.92; 3.77 s, of 12; 0 failed | 0.88; 3.32 s, of 15; 0 failed | 0.99; 2.87 s, of 33; 0 failed | 3.90; 6.64 s, of 11; 0 failed | 1.12; 3.78 s, of 15; 0 failed |

## Paced

The limit is 41 s, with under a second of lag.

|  | 6c56fcaa, 2 | fbd7538b, 2 | 6c56fcaa, 4 | fbd7538b, 4 | 6c56fcaa, 6 | fbd7538b, 6 |
| --- | --- | --- | --- | --- | --- | --- |
| workers; seconds of sky; pace | 400; 41.0; 1.0 | 400; 41.0; 1.0 | 400; 41.0; 1.0 | 400; 41.0; 1.0 | 400; 41.0; 1.0 | 400; 41.0; 1.0 |
| it took | **46.5 s** | **47.2 s** | **61.4 s** | **59.0 s** | **54.4 s** | **47.6 s** |
| digest | 0eee362393fd81aa | 0eee362393fd81aa | 0eee362393fd81aa | 0eee362393fd81aa | 0eee362393fd81aa | 0eee362393fd81aa |
| recoveries and moves | lives 0, whole restarts 0 | lives 0, whole restarts 0 | lives 0, whole restarts 0 | lives 1, whole restarts 0 | lives 0, whole restarts 0 | lives 0, whole restarts 0 |
| the first beam | 1.7 s | 1.5 s | 2.0 s | 4.3 s | 1.6 s | 1.1 s |
| lag of beams: median; slowest 1% | 1.53; 8.02 s, of 391 | 2.37; 6.38 s, of 391 | 11.23; 13.87 s, of 391 | 11.26; 16.22 s, of 391 | 1.88; 4.16 s, of 391 | 2.37; 6.84 s, of 391 |
| its median in each fifth | 1.2, 3.0, 1.5, 1.4, 5.1 | 2.1, 4.9, 2.7, 2.1, 2.0 | 5.5, 11.4, 10.9, 11.4, 12.8 | 7.2, 13.0, 11.7, 10.9, 12.3 | 1.7, 1.9, 1.8, 1.9, 2.0 | 1.9, 4.9, 4.8, 2.1, 2.4 |
| the workers' limit | 6.7 s | 6.9 s | 7.4 s | 7.3 s | 7.2 s | 7.3 s |
| the store's limit, at its best three seconds' rate | 10.6 s | 9.6 s | 8.6 s | 9.3 s | 8.8 s | 10.2 s |
| GB saved; sent to the store | 11.0; 11.4 | 11.0; 14.1 | 11.0; 11.8 | 11.0; 14.3 | 11.0; 14.1 | 11.0; 14.7 |
| the store's cores | 4.5 | 5.5 | 4.1 | 5.3 | 5.3 | 7.3 |
| begun: half, 90%, last machine | 2.0, 2.2, 2.3 s | 2.3, 2.8, 2.9 s | 2.4, 3.1, 3.4 s | 3.3, 3.6, 4.4 s | 2.2, 2.4, 3.9 s | 2.1, 2.3, 2.5 s |
| half computed | 21.7, 22.5, 25.1 s | 21.6, 22.4, 24.3 s | 29.6, 30.5, 31.8 s | 29.8, 30.6, 32.2 s | 21.9, 22.8, 25.5 s | 21.5, 22.4, 24.6 s |
| computed | 41.7, 41.9, 42.2 s | 42.3, 42.6, 43.0 s | 51.0, 53.1, 55.2 s | 51.7, 51.9, 52.7 s | 41.9, 44.4, 47.2 s | 41.8, 42.0, 42.6 s |
| sent, by then to the store | 41.9, 42.7, 45.6 s | 42.5, 43.7, 46.0 s | 51.9, 52.8, 60.4 s | 52.0, 53.2, 55.8 s | 43.3, 46.9, 53.0 s | 42.1, 44.3, 46.0 s |
| up to the 90%: computing | 8.0% | 8.3% | 7.1% | 7.3% | 8.2% | 8.6% |
| up to the 90%: kahn's sockets | 2.2% | 2.3% | 2.3% | 2.4% | 2.3% | 2.5% |
| up to the 90%: kahn's other threads | 1.0% | 1.1% | 0.9% | 1.0% | 0.9% | 1.1% |
| up to the 90%: outside kahn | 10.9% | 11.0% | 10.9% | 11.1% | 11.6% | 11.3% |
| up to the 90%: disks | 0.1% | 0.1% | 0.1% | 0.1% | 0.1% | 0.1% |
| up to the 90%: withheld by the hosts | 3.6% | 4.8% | 5.2% | 5.8% | 6.2% | 7.1% |
| up to the 90%: idle | 74.3% | 72.4% | 73.5% | 72.3% | 70.7% | 69.3% |
| the last tenth; all: share of their CPU given | 83%; 90% | 82%; 88% | 75%; 85% | 79%; 85% | 81%; 84% | 67%; 83% |
| the last tenth; all: seconds computed | 14.9; 13.5 | 17.2; 14.2 | 14.5; 15.2 | 15.8; 15.2 | 13.7; 14.6 | 16.1; 14.5 |
| a worker's peak memory | 852 MiB | 906 MiB | 1137 MiB | 1056 MiB | 905 MiB | 902 MiB |
| the sinks waited for | network 65%, clock 19%, cpu 9%, store 6% |  | network 46%, cpu 45%, store 2% |  | network 58%, cpu 12%, clock 12%, store 8% |  |
| of waits for workers, for the tenth that was slowest just then | 24% |  | 68% |  | 49% |  |
| a plain put of 256 kB: median; slowest 1% | 0.02; 0.34 s, of 164 | 0.03; 0.59 s, of 154 | 0.03; 0.24 s, of 207 | 0.03; 1.64 s, of 184 | 0.03; 1.77 s, of 135 | 0.05; 1.22 s, of 124 |
| `status` with `workers` | 0.70; 2.32 s, of 18; 0 failed | 0.71; 2.71 s, of 17; 0 failed | 2.58; 3.32 s, of 17; 0 failed | 2.69; 4.63 s, of 16; 0 failed | 3.38; 8.84 s, of 12; 0 failed | 1.61; 6.76 s, of 13; 0 failed |

## Why the last were last

- **One slow machine.** In the new build's run 4 the job named one machine in every look, and was 11 s behind. That machine had about 60% of its time withheld throughout, which no queue covers. In fbd7538b's run 4 one of its workers fell silent.
  Yet every paced run had three machines that got only 20 to 37% of what they asked for, and four runs kept up. So withheld time alone does not tell whom to relieve.
- **Slow machines in general.** The tenth that was slowest just then held 24 to 75% of the waits for workers, where chance would give 10%. The rule also [lays waits on some healthy workers](../decisions/what-a-job-waits-for.md#at-full-size).
- **Balancing.** It restarted the whole job in three of the five unpaced runs that had it. In the new build's run 5 the move left the job with 8% of its pace, and was undone only 57 s later. It did harm in fbd7538b's run 1 too, so that pair's 2.4 times flatters the new build.
- **Saving.** In runs 3, 6 and 7 the last machine sent for 6 to 9 s after the computing had ended. [The gatherers are the last seats](../decisions/store-storms.md), which are probably the slowest machines.
- **A false alarm.** Run 7 restarted since one live worker "cannot reach" another. Two bugs of [the streams](../decisions/resumable-streams.md) fit that, and are repaired, but the logs do not prove the cause.

The store got 1.04 to 1.28 times the saved bytes, checkpoints included, against 1.0 to 1.95. In fbd7538b's run 5 it stormed: the computing ended at 27 s and the job at 53, and plain puts took up to 15 s. The new build had no such run.

## Wrong guesses

- That slack would show in the paced runs. Generators put nine antennas on a worker, whose kept tokens leave [2.2 s of depth](../decisions/room-for-late-workers.md) and not 7. The median lag fell by 0.5 to 0.8 s, and the slowest 1% did not clearly fall.
- That default settings would make the fairest comparison. With balancing, an unpaced run mostly measures whether a move happened.

## What stands in the way

The machines mostly wait, and for the tail, so the next step is to [copy a late seat's work](../decisions/a-copy-of-a-late-seat.md), in place of today's balancing. Gatherers should be on quick machines, and large puts paced by what the store shows.
No live night was run.
