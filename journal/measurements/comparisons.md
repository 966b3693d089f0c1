# The benchmarks' whole tables, from 82c55b8 to b5013e1e

[Performance](../../docs/performance.md) has only the latest figure of each benchmark. These are the whole tables, with the older commits that ran beside it.
A figure with brackets is the median of three runs, and then the worst. Machine B has 32 virtual cores of an AMD EPYC (Zen 3), with AVX2 only.
Machine C has 32 of a Zen 5, with AVX-512 VNNI. Each has about 125 GiB.

## The full-size observation

1,200 antennas and about 14,800 processes, on 32 workers of one thread and 3 GiB, with no capacity stated. The key number is
antenna MB/s for each core, from the job's start to its end, generators and leader included. The store shares those cores.

`bench/observation.py --blocks 192 --seed 83` covers two integrations, 20 s of sky. Each pair ran by turns on an otherwise idle EPYC of 32 virtual cores. Every run found the injected pulses, and
runs of one commit saved the same bytes. The pair of 385cc700 had `--seed 41`, and packets of nine inputs, which gain about 2%.

| newer | MB/s per core | older | MB/s per core | ratio |
| --- | --- | --- | --- | --- |
| 1f7832cf | 56.3 (51.6) | 8dafb5f | 48.1 (41.2) | 1.17, on a noisy host |
| 57f6ed1e | 56.0 (55.8) | d23b0ef | 53.6 (52.7) | 1.04 |
| 385cc700 | 56.9 (56.8) | 6f42679e, which froze the sky's bytes | 53.9 (53.3) | 1.06; the floor of 1.15 is **missed** |
| b148daed | 56.5 (56.4) | 36bdd967, the last release | 56.8 (53.1) | 0.99. Both have the digest 72726ebca2f6e99e |

A worker's memory peaks at 1.6 GiB. In one run each, 385cc700 made 57.2 on 8 workers of 4 threads, and 30.0 with two polarisations.

The correlator's loop takes 60% of the CPU, or 70% with two polarisations, and the cores are idle for 12% of the time. The
[journal](cpu.md) divides the rest.

## Chains of light stages

`bench/chains.py chains --kind K --size S --tokens T` runs 1,500 chains of ten stages on one worker of 16 threads. A hop is one
token through one stage. `add` changes a token in place. `map` makes a new one, as the peers' stages do.

The two commits and the peers ran by turns on 16 cores of B (`taskset -c 0-15`), otherwise idle, for a few seconds each time. Figures are M hops/s, and
the ratio to a peer is taken run by run. For each size, the peer is the one that was best in an earlier comparison of all.

| kind | size | tokens | b44889b | 82c55b8 | best peer | twice that peer |
| --- | --- | --- | --- | --- | --- | --- |
| `map` | 64 B | 50,000 | 465 (361) | 217 (192) | tokio, 221 (220) | 2.1 (1.5): met in two runs, **missed** in one |
| `map` | 4 KiB | 10,000 | 73 (56) | 64 (57) | timely, 48 (45) | 1.4 (1.1): **missed** |
| `map` | 64 KiB | 800 | 7.8 (7.4) | 7.9 (7.7) | timely, 2.5 (2.3) | 3.1 (2.9): met |
| `add` | 64 B | 200,000 | 1,726 (1,546) | 1,169 (1,008) | | |
| `add` | 4 KiB | 20,000 | 133 (126) | 133 (122) | | |

At 4 KiB, about a third of `map`'s time writes the token. The rest is the queues' and the scheduler's, in bursts of only eight tokens.

On 8-byte tokens in one thread (`--size 8 --threads 1 --chains 100`), the figures are M hops a CPU-second. Those of `switch` and `merge` count only their own firings, in
`bench/chains.py fan --threads 1 --size 8`. The target is a third of `add` at 82c55b8, and all meet it.

| | `add` | `map` | `filter` | `slice` | `zip` | `switch` | `merge` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b44889b | 278 (234) | 93 (92) | 90 (79) | 112 (110) | 59 (57) | 86 (80) | 49 (46) |
| 82c55b8 | 92 (69) | 15 (15) | 12 (12) | 13 (11) | 10 (10) | 10 (9) | 10 (9) |

| `bench/chains.py` | b44889b | 82c55b8 | target |
| --- | --- | --- | --- |
| `fan --threads 2 --size 8`: M tokens a CPU-second, across two workers | 13.6 (11.7) | 2.4 (2.1) | |
| the same with `--ports 1000` | 2.8 (2.6) | 1.4 (1.2) | half of the above: **missed**, since a burst has about two tokens for each port |
| `jobs --threads 4`: cores for 200 jobs of 100 tokens a second | 0.84 (0.89) | 4.5 (5.3) | under 1: met |
| `turn --threads 8 --size 16384`: GB a CPU-second, where timely makes 0.73 (0.71) | 1.27 (1.07) | 0.94 (0.94) | 1.5 times timely: met, at 1.7 (1.5) |
| the same over sockets | 1.33 (1.14) | | |
| the same with `--pin` | 1.27 (1.01) | 1.13 (1.08) | **missed**, by timely's earlier figure below |

These two ran by turns on three cores of C, which was busy, with two workers. a8e2861 was a development build.

| | a8e2861 | 82c55b8 | target |
| --- | --- | --- | --- |
| one token goes 100,000 times round nine stages: the time with four threads a worker, over that with one | 1.08 (1.35), of 0.4 s | 30 (31) | no slower: **missed** in two runs, by up to 0.15 s |
| seconds for 8 s of input paced at 100 MB/s, beside a job of 64 MiB tokens | 8.1 (8.1) | 21.6 (24.3) | its pace: met |

The peers are tokio 1 (with work stealing, or a runtime for each core) and timely 0.32, built for x86-64-v3 with queue depths
and bursts tuned for each size, and Flink 2.4 on Java 17. Only Flink takes checkpoints, and only in the corner turn and recovery.
None detects deadlocks.

## Faults in a live night on one machine

```sh
SENDERS=2 SPARES=10 GAP=13 MEMORY=1GiB DISK_SIZE=1500MB \
    bench/fleet/rehearse.sh REPORT 100 kill,freeze,two,leader,kill,drain --antennas 18 --seconds 95
```

This is one run of a build with `opt-level = 2`, on 24 cores of a busy Zen 5 EPYC, with TLS, etcd and MinIO. The workers' disks and MinIO's were in memory, on
separate file systems. The workers were nearly idle, so it shows the waits, and not the time to catch up. The bytes were those of generators.

| fault | extra lag of the saved beam, over the usual 0.49 s | back within 0.5 s after |
| --- | --- | --- |
| a worker is killed, twice | 0.1 and 0.3 s | |
| one freezes | 1.8 s | 2.7 s |
| two are destroyed at once | 2.4 s | 3.1 s |
| the leader, a spare, is killed | 0.1 s | |
| one is drained | 0.1 s | |

None restarted the job. In two other runs, on a busier machine where MinIO shared the workers' file system, the store stalled after a fault, and beams were 9 and 12 s late.

## Watching

`bench/watching.py`, on a development build and a machine that was busy with other work: the observation, with ten open pages and a
scrape every 10 s. It counts processor time, since a run's speed drifts by more than watching costs. The workers do nothing for a viewer, and the
leader too little to see. Nearly all of the server's time goes on the science, and depends little on the array's size.

| flags | the workers | the server | share of the job | its peak memory |
| --- | --- | --- | --- | --- |
| `--antennas 12 --pace 1 --workers 1` | 0.7 cores | 0.04 | 6% | 59 MiB |
| `--antennas 120 --pace 0.5 --workers 4` | 1.4 cores | 0.05 | 3% | 79 MiB |
| `--antennas 240 --pace 1 --workers 8` | 6.4 cores | 0.07 | 1% | 105 MiB |

So it is under 1% only for jobs of over about seven cores. The full array has not been measured with the science.

With no viewer the server is idle. Counting by stage, which is always on, takes each thread
0.1 to 0.2 ms a second on 32 workers.

## Plans

`bench/plan.py` runs live nights with the `--memory` that [`--plan`](../../docs/nights.md#sizing) gives. These are planned over used, from two runs each, on four cores of a machine whose load was over 300 and then about 100.
The plan's constants were fitted to other shapes, and to the full array.

| shape | cores | memory | network | seconds on a disk | stored |
| --- | --- | --- | --- | --- | --- |
| 12 antennas on 4 workers | 1.09, 1.01 | 1.02, 1.01 | 0.96, 0.95 | 0.93, 1.00 | 1.00 |
| 3 antennas of two polarisations and 1,024 channels, on 3 | 0.67, 0.71 | 1.08, 1.01 | 0.98, 0.96 | 1.06, 1.04 | 1.00 |
| 90 antennas of 0.25 MS/s and 64 channels, on 5 | 0.71, 0.85 | 0.91, 0.86 | 0.93 | 1.04, 1.06 | 0.96 |

The target is 25%, which cores **miss** in the second shape, and once in the third.

## Long nights

These are one run each of 1edd21fb, with etcd and MinIO, on four cores of a busy machine. The [journal](long-nights.md) has the method.

- Six live antennas sent frames of 1,032 bytes for 90 minutes, under 67 faults. The median lag was about 1 s, and the bytes were those of generators with the same gaps. While other work overran
  its cores, the night fell 216 s behind, filled its disks and lost 0.9% of its samples.
- Three generators made 11.97 hours of sky in 55 minutes, under 49 faults. The bytes were right up to the last integration, which was not checked. `rm` took 8 s, and `cat` of 411 kB of verdicts 3.3 s, which **misses** 2 s.

The workers' memory and files, and etcd's database, levelled off. Each etcd process grew steadily, to 185 MiB.

## The full array

In a night of 240 s on Zen 5, d23b0ef saved the right bytes through a kill and a freeze, and was 15 s behind at worst.

## Following products

`kahn-products follow` read about 4.5 GB from MinIO, and wrote 7.4 GB to memory, three times each way. It ran at a low priority, on a machine whose load was 90 to 250.

| array | `--writers` | MB/s of the store's bytes: median (worst) | core-seconds for each GB | peak memory of a process |
| --- | --- | --- | --- | --- |
| 1,200 antennas | 1 | 234 (215) | 6.5 | 255 MiB |
| | 3 | 323 (267) | 8.5 | 258 MiB |
| 300 antennas of two polarisations | 1 | 117 (105) | 10.4 | 297 MiB |
| | 4 | 253 (190) | 11.5 | 283 MiB |
