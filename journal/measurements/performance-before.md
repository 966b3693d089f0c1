# Figures for one machine, up to 82c55b8

These figures are of 82c55b8 or earlier, and most are compared with a baseline, 8dafb5f. [Performance](../../docs/performance.md) describes the
machines A, B and C, and has the present figures.

The chains' ratios of 3.0 to 5.4 were quoted for light stages in general, but held only for `add`. Chains of `map` made 0.9 times the best peer at 64 B, and
1.07 at 4 KiB. [Light stages](../decisions/light-stages.md) says why.

## The full-size observation

1,200 antennas and 14,235 processes, on 32 workers of one thread and 3 GiB, with no capacity stated. The key number is
antenna MB/s for each core, from the job's start to its end, generators and leader included. The store shares those cores.

`bench/observation.py --seed 71` covers six integrations (60.4 s of sky), and checks that the injected pulses are confirmed. It saves 14.03 GB.
These are three runs each of 110e6cd and the baseline, by turns, on C, otherwise idle. Each figure is the median, with the worst in
brackets. All saved the same bytes, by each sink's length and CRC-32.

| | kahn | baseline |
| --- | --- | --- |
| MB/s per core | 91.1 (90.7) | 78.3 (77.6) |
| share of the correlator-only bound; the target of 75% is met | 88% (80%) | 74% (68%) |
| share of the speed with final capacities given and detection off; the target of 95% is met | 96.2% (95.7%) | not measured |
| longest deadlock stall | 12 ms (19 ms) | 32 ms (57 ms) |
| deadlocks detected | 21 (31) | 487 (487) |
| `stall` events | 0 (0) | 145 (147) |
| peak memory of a worker | 1.75 GiB (1.77) | 1.69 GiB (1.70) |

The bound is what a plain int8 VNNI correlator, with four real products for each complex one, would allow if nothing else had to be
done. It was measured on all cores before each turn, at 99, 113 and 106 MB/s per core. It has been as high as 162 on this machine, whose host is
shared. kahn's kernel is about twice as fast as that one on calibrated noise, and level with it at full scale.

For the capacities, one run takes `--growths FILE` and another `--given FILE`. The second of the three pairs ran in the other order.

| stage | share of the workers' time | | `--profile`: one run of 9bbd9cb, on C while it was busy | share of CPU |
| --- | --- | --- | --- | --- |
| correlator | 39% | | stages | 58.5% |
| beamformer | 12% | | sockets | 18.4% |
| channelizer | 9% | | the runtime; the target of under 5% is **missed** | 7.0% |
| packer, calibrator | 8% each | | copying and clearing | 3.7% |
| generator | 7% | | scheduling, interrupts and page faults | 10.9% |
| all other firings | 8% | | the store | 1.5% |

The detector took 0.5% of CPU and 0.02% of the bytes sent.

### Faults and latency

Three runs each with `--seed 57`, on C, with `--kill` half-way. Runs of one length saved the same bytes, with and without the kill. Latency runs from a
beam's last sample to its being seen as saved, and includes checkpoints. The top rate was a pace of 0.49.

| `--blocks`, `--pace` | no fault: 104, 0.24 | a kill: 288, 0.24 | a kill: 384, 0.37 | the baseline, by turns with that |
| --- | --- | --- | --- | --- |
| all running again; the guard of 3 s is met | | 0.17 (0.29) s | 0.26 (0.31) s | 0.32 (0.42) s |
| caught up, in seconds of sky; the aim of 15 at half the top rate is met | | 4.0 (6.0) | not in the 20 left | not in the 20 left |
| latency: median | 0.40 (0.41) s | 0.40 (0.44) s | 15 (22) s | 15 (21) s |
| mean | 0.42 (0.42) s | 1.0 (1.7) s | 11 (12) s | 11 (15) s |
| slowest 1% | 0.98 (1.00) s | 10 (13) s | 26 (27) s | 35 (75) s |

Two of the three kills at 0.24 used less CPU, so the host was probably faster then, and they were below half its top rate. The worst figures are of the third. Another job
took four cores during parts of the runs at 0.37.

With `--freeze`, a silent worker, one run of b247261 on A at half its top rate ran again after 3.3 s (the guard is 6 s), and caught up in 19.9 s of sky.

## The observation with AVX2 only

`bench/observation.py --seed 29 --blocks 192 --isa avx2`, on B, otherwise idle: three runs each of 26957d9 and the baseline, by turns. Each figure is the median, with the worst in brackets. All six runs saved the same 4.68 GB.

| | kahn | baseline |
| --- | --- | --- |
| MB/s per core | 54.9 (53.8) | 42.8 (42.1) |
| what the AVX2 dot-product peak allows, MB/s per core | 59.8 (59.6) | 59.7 (57.7) |
| share of that; the target of 60% is met | 90% (90%) | 73% (71%) |
| longest deadlock stall | 15 ms (30 ms) | 79 ms (276 ms) |

The peak is from `cargo run --release -p kahn-dsp --example peak -- 32`, just before each run. It assumes four plain real
products for each complex one. The correlator needs fewer instructions than that, and took 58% of the workers' time.
The host kept the virtual cores waiting longer in the baseline's runs, so some of the gain may be noise.

## Hundreds of workers on one machine

`bench/scale.py --integration 96` runs the full-size observation for 22 or 30 blocks, at 0.07 to 0.2 times real time, with TLS
and two spares, on 26 cores of A while it was busy. It shows what grows with the cluster, and not what pace separate
machines would hold. Runs of one length saved the same bytes, with and without faults.

| | 400 workers | 1,000 workers |
| --- | --- | --- |
| from `submit` to running | 0.4 to 0.8 s | 0.5 to 0.9 s |
| connections, without a fault | 33,000 | 38,000 to 39,000 |
| the leader, a spare, in cores | 0.07 to 0.09 | 0.10 to 0.16 |
| detector's CPU, by the clock | 0.3% to 0.8% | 0.3% to 1.6% |
| detector's bytes | 0.1% | 0.06% to 0.5% |
| longest deadlock stall | 0.4 s | 1.2 s |
| running again after a kill | 0.1 s | 0.2 s |
| running again after the leader froze | not measured | 6.3 s |
| an idle worker's median size, before and after the job | 12 MB, 15 to 18 MB | 12 MB, 14 to 15 MB |
| an idle worker's CPU | 0.05% | 0.05% |

With 1,000 workers, hundreds of threads wait for a core, and two of the last six runs had a recovery that no fault caused.

## Soaks

One run each of 9bbd9cb, on C while it was busy. Sizes are the medians of each quarter of the run, in MB.

`bench/soak.py REPORT --seed 9 --minutes 122` runs 12 antennas and two beams on four workers, of which one is only ever paused. It had 94
kills and 115 pauses, 95 of them of the leader, and saved the same 5.36 GB as a run without faults. Its 139 recoveries took 35 ms at the median, and 295 ms at most.

| | first | second | third | fourth | peak |
| --- | --- | --- | --- | --- | --- |
| the lasting worker | 157 | 189 | 204 | 183 | 367 |
| all workers | 652 | 715 | 660 | 704 | 1,153 |
| checkpoints | 26 | 26 | 26 | 26 | 68 |
| the log | 0.4 | 0.4 | 0.4 | 0.4 | 0.6 |
| output that no record names | 0 | 0.1 | 0.1 | 0.1 | 0.3 |

The index of the output grows with it, by 0.4% of its size.

`bench/live_soak.py REPORT --minutes 100` feeds 100 kB a second through two workers on etcd and MinIO, with no faults. It saved the 600 MB that
were fed. At that trickle the index is 2% of the output.

| | first | second | third | fourth | peak |
| --- | --- | --- | --- | --- | --- |
| both workers | 39 | 39 | 39 | 39 | 51 |
| the feeder | 17 | 16 | 16 | 16 | 24 |
| etcd's database | 1.1 | 1.2 | 1.2 | 1.2 | 1.2 |
| objects of the journal and checkpoints, counted | 7 | 7 | 7 | 7 | 14 at most |

## The runtime's own cost

These ran on 16 cores of B (`taskset -c 0-15`), otherwise idle: three runs each of 5e600a4 and the baseline, by turns.
Each figure is the median, with the worst in brackets. A ratio is taken within a run, against the best peer of that run.

The peers are tokio 1 (with work stealing, or a runtime for each core) and timely 0.32, built for x86-64-v3 with queue depths
and bursts tuned for each size, and Flink 2.4 on Java 17. Only Flink takes checkpoints, and only in the corner turn and recovery.
None detects deadlocks.

### Chains

`bench/chains.py chains --chains C --size S --tokens T` runs chains of ten `add` stages on one worker, for 2 to 7 s. A hop is one
token through one stage. Flink ran only the 16 chains, with its stages fused into function calls.

| chains | size | tokens | unit | kahn | baseline | best peer | ratio | target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,500 | 64 B | 300,000 | M hops/s | 1,063 (1,033) | 1,134 (1,117) | tokio, 197 (170) | 5.4 (4.7) | 2: met |
| 1,500 | 4 KiB | 25,000 | M hops/s | 128 (126) | 70 (70) | timely, 43 (43) | 3.0 (2.6) | 2: met |
| 1,500 | 64 KiB | 3,000 | GB/s | 698 (629) | 604 (553) | timely, 177 (155) | 4.0 (3.8) | 2: met |
| 16 | 64 B | 20,000,000 | M hops/s | 1,093 (1,066) | 1,142 (1,093) | tokio, 458 (406) | 2.5 (2.3) | 1: met |
| 16 | 4 KiB | 3,000,000 | M hops/s | 138 (127) | 73 (71) | Flink, 118 (116) | 1.16 (1.09) | 1: met |
| 16 | 64 KiB | 250,000 | GB/s | 668 (627) | 569 (545) | tokio or Flink, 541 (513) | 1.20 (1.16) | 1: met |

At 64 B kahn is 4 to 6% slower than the baseline. kahn's stages change a token in place, while the peers' write it to
another block. kahn is timed until its last chain has finished, and the peers over one or two seconds once warm.

### Corner turn

`bench/chains.py turn --threads 8 --size 16384 --tokens 30000`: eight workers each send to the other seven over loopback TCP.
Figures are GB per CPU-second. Flink has network buffers of 256 KiB.

| processes | kahn | baseline | peer | ratio | target |
| --- | --- | --- | --- | --- | --- |
| free to use any core, the default | 1.07 (0.97) | 0.85 (0.83) | timely, 0.71 (0.70) | 1.39 (1.38) | 1.5: **missed** |
| | | | Flink, 0.45 (0.40) | 2.2 (2.2) | 3: **missed** |
| each held to one core (`--pin`) | 1.29 (1.07) | 1.15 (1.05) | timely, 1.09 (1.06) | 1.12 (1.01) | 1.5: **missed** |

In the default shape kahn moved 8.6 GB/s, timely 10.0 and Flink 6.9. On C, four fifths of a pinned worker's CPU time are
[in the kernel](../decisions/peer-connections.md#the-targets-are-missed).

### Recovery of a light job

`bench/recovery.py --runs 2` gives the seconds from a fault until every sink saves again, so each of kahn's figures for a kill is of six
faults. The rows of `--freeze` (nine faults, at 26957d9) and all of Flink's figures are from an earlier sitting. Flink's are until its next checkpoint
completes, with a warm spare and a heartbeat timeout of 1 s.

| fault | kahn | baseline | Flink | target |
| --- | --- | --- | --- | --- |
| `kill -9` of a worker | 0.07 (0.07) | 0.05 (0.05) | 1.50 (1.53) | under 0.7: met |
| `kill -9` of the leader | 0.07 (0.07) | 0.05 (0.06) | not measured | under 0.7: met |
| a worker freezes | 3.17 (3.26) | 3.23 (3.27) | 2.14 (2.18) | none |
| the leader freezes | 2.76 (2.79) | 2.84 (2.86) | not measured | none |

### Starting a job

The seconds from submitting until all processes run, by `bench/chains.py chains --chains C --size 64 --tokens 1`, on a worker that has
been up for half a second. They include writing the network's file.

| chains | processes | kahn | baseline | target |
| --- | --- | --- | --- | --- |
| 115 | 1,495 | 0.040 (0.046) | 0.041 (0.052) | |
| 1,154 | 15,002 | 0.16 (0.16) | 0.18 (0.19) | under 1: met |
| 11,540 | 150,020 | 1.46 (1.47) | 1.53 (1.80) | about ten times the row above: met, at 9.0 |

## Skewed traffic

`bench/skew.py` switches one stream among 256 branches of 50 `add` stages, on tokens of 16 KiB. The skewed load follows Zipf's law, so
one branch takes 16% of the work, and the ranks change twice. These are three runs each of 5e600a4 and the baseline, by turns, on
all of B, otherwise idle. Each figure is the median, with the worst in brackets.

| shape | arguments | | even, GB/s | skewed, GB/s | skewed over even | target of 85% |
| --- | --- | --- | --- | --- | --- | --- |
| one worker of 16 threads | `--tokens 4000000` | kahn | 671 (636) | 578 (550) | 86% (72%) | met in two runs, **missed** in one |
| | | baseline | 511 (455) | 211 (210) | 44% (40%) | |
| 8 workers of one thread | `--tokens 2000000 --workers 8 --threads 1` | kahn | 439 (419) | 437 (411) | 97% (94%) | met |
| | | baseline | 260 (259) | 123 (122) | 47% (41%) | |

A [move](../../docs/balancing.md) pauses these 13,500 processes for 20 to 160 ms. On 16 threads the hottest branch is cut in three, and each piece
pays for a cache miss on every token. Balancing was tuned on these two shapes. [Another](../decisions/balancing.md#what-limits-it), of 100 branches on two workers of four threads,
kept 76 to 100% at 9bbd9cb, and its skewed load is no faster now.

## As the manual last gave them

### With AVX-512, and against the bounds

| what | commit, machine | arguments | result | target |
| --- | --- | --- | --- | --- |
| MB/s per core | 110e6cd, C | `--seed 71` | 91.1 (90.7) | |
| share of what a plain int8 VNNI correlator alone would allow | the same | the same | 88% (80%) | 75%: met |
| share of the speed with final capacities given and detection off | the same | also `--growths FILE`, then `--given FILE` | 96.2% (95.7%) | 95%: met |
| share of what the AVX2 dot-product peak allows | 26957d9, B | `--seed 29 --blocks 192 --isa avx2` | 90% (90%) | 60%: met |
| the runtime's share of CPU, in one run | 9bbd9cb, C while busy | `--profile` | 7.0% | under 5%: **missed** |

Both bounds assume four real products for each complex one, and were measured on all cores just before each run.
`cargo run --release -p kahn-dsp --example peak -- 32` gives the AVX2 peak.

### Faults and latency

These ran with `--seed 57` on C, where the top rate was a pace of 0.49, and with `--kill` half-way. Runs of one length saved the same bytes, with and without the kill.
Latency runs from a beam's last sample to its being seen as saved.

| `--blocks`, `--pace` | no fault: 104, 0.24 | a kill: 288, 0.24 | a kill: 384, 0.37 |
| --- | --- | --- | --- |
| all running again; the guard of 3 s is met | | 0.17 (0.29) s | 0.26 (0.31) s |
| caught up, in seconds of sky; the aim of 15 at half the top rate is met | | 4.0 (6.0) | not in the 20 left |
| latency: median | 0.40 (0.41) s | 0.40 (0.44) s | 15 (22) s |
| slowest 1% | 0.98 (1.00) s | 10 (13) s | 26 (27) s |

The host was probably faster during two of the three kills at 0.24, and another job took four cores during parts of the runs at 0.37.
With `--freeze`, a silent worker, one run on A at half its top rate ran again after 3.3 s (the guard is 6 s), and caught up in 19.9 s of sky.

### Corner turn, recovery and starting

These are of 5e600a4, on 16 cores of B (`taskset -c 0-15`), otherwise idle.

`bench/chains.py turn --threads 8 --size 16384 --tokens 30000` has eight workers each send to the other seven over loopback TCP.
Figures are GB per CPU-second, and a ratio is taken within a run.

| processes | kahn | peer | ratio | target |
| --- | --- | --- | --- | --- |
| free to use any core, the default | 1.07 (0.97) | timely, 0.71 (0.70) | 1.39 (1.38) | 1.5: **missed** |
| | | Flink, 0.45 (0.40) | 2.2 (2.2) | 3: **missed** |
| each held to one core (`--pin`) | 1.29 (1.07) | timely, 1.09 (1.06) | 1.12 (1.01) | 1.5: **missed** |

`bench/recovery.py --runs 2` gives the seconds from a fault in a light job until every sink saves again. The rows of `--freeze` (26957d9) and Flink's figures
were measured at another time. Flink's are until its next checkpoint completes, with a warm spare and a heartbeat timeout of 1 s.

| fault | kahn | Flink | target |
| --- | --- | --- | --- |
| `kill -9` of a worker | 0.07 (0.07) | 1.50 (1.53) | under 0.7: met |
| `kill -9` of the leader | 0.07 (0.07) | not measured | under 0.7: met |
| a worker freezes | 3.17 (3.26) | 2.14 (2.18) | none |
| the leader freezes | 2.76 (2.79) | not measured | none |

By `bench/chains.py chains --chains C --size 64 --tokens 1`, 15,002 processes all ran 0.16 (0.16) s after they were submitted, and 150,020 after 1.46 (1.47) s.

### Skewed traffic

`bench/skew.py` switches one stream among 256 branches of 50 `add` stages, on tokens of 16 KiB. The skewed load follows Zipf's law, so
one branch takes 16% of the work, and the ranks change twice. These are of 5e600a4, on B, otherwise idle.

| shape | arguments | even, GB/s | skewed, GB/s | skewed over even | target of 85% |
| --- | --- | --- | --- | --- | --- |
| one worker of 16 threads | `--tokens 4000000` | 671 (636) | 578 (550) | 86% (72%) | met in two runs, **missed** in one |
| 8 workers of one thread | `--tokens 2000000 --workers 8 --threads 1` | 439 (419) | 437 (411) | 97% (94%) | met |

A [move](../../docs/balancing.md) paused these 13,500 processes for 20 to 160 ms. Balancing was tuned on these two shapes, and
[another](../decisions/balancing.md#what-limits-it) kept 76 to 100%.

### Hundreds of workers on one machine

`bench/scale.py --integration 96` ran the full-size observation slowly, with TLS, on 26 cores of A while it was busy. It shows what grows with the cluster, and not what pace separate
machines would hold.

| | 400 workers | 1,000 workers |
| --- | --- | --- |
| from `submit` to running | 0.4 to 0.8 s | 0.5 to 0.9 s |
| connections | 33,000 | 38,000 to 39,000 |
| the leader, a spare, in cores | 0.07 to 0.09 | 0.10 to 0.16 |
| longest deadlock stall | 0.4 s | 1.2 s |
| running again after a kill | 0.1 s | 0.2 s |

With 1,000 workers, hundreds of threads waited for a core, and two of six runs had a recovery that no fault caused.

### Soaks

These are one run each of 9bbd9cb, on C while it was busy. Sizes are the medians of each quarter of a run.

- `bench/soak.py REPORT --seed 9 --minutes 122` runs 12 antennas on four workers. It had 94 kills and 115 pauses, and saved the same 5.36 GB as a run
  without faults. The workers together held 652 to 715 MB, and 1,153 at the peak. Checkpoints stayed at 26 MB, and the log at 0.4. The output's index grew by 0.4% of its size.
- `bench/live_soak.py REPORT --minutes 100` feeds 100 kB a second through two workers on etcd and MinIO, with no faults. It saved the 600 MB that
  were fed. The workers stayed at 39 MB, the feeder at 16 or 17, and etcd's database at 1.1 or 1.2. The index was 2% of the output.

### Deadlocks

`bench/deadlocks.py`, on B. Brackets give the worst of three runs of 3ae881d on an idle machine, after the median. Other figures
are from one run of an earlier build, unless they say otherwise. A stall runs from the last process blocking to the writer running.

| a deadlock across 40 workers | samples | p50 | p99 | longest |
| --- | --- | --- | --- | --- |
| workers otherwise idle | 306 | 11 (11) ms | 16 (16) ms | 17 (22) ms |
| saturated by other branches' short firings | 306 | 93 (96) ms | 142 (143) ms | 168 (189) ms |
| saturated by 32 MiB firings | 144 | 107 ms | 436 ms | 472 ms |

| 15,000 processes under backpressure, on 16 workers | detector's CPU | detector's bytes | growths |
| --- | --- | --- | --- |
| 8-byte tokens, slow sink | 0.30% (0.31%) | 0.45% (0.48%) | 0 |
| 8-byte tokens, fast sink, two runs of 3ae881d | 0.10%, 0.13% | 0.27%, 0.26% | 0 |
| 16 KiB tokens, slow sink | 0.40% (0.41%) | under 0.01% | 0 |
| 16 KiB tokens, fast sink | 0.15% | under 0.01% | 0 |

The CPU share is by the detector's own clock, which leaves out wake-ups and socket calls. In the first row, whole
workers used 1 to 18% more CPU than with detection off, where runs differ by up to 13% anyway.

1,200 like queues take 9 detections, and a branch of 40 full queues takes 3.

### Memory

`bench/memory.py`, on A while it was busy.

| tokens | largest backlog that finishes on a worker of 2 GiB |
| --- | --- |
| 8 B | 89.9% |
| 1,000 B | 87.9% |
| 1,032 B | 67.2% |
| 64 KiB | 90.4% |
| 70,000 B | 77.3% |
| 600,000 B | 82.8% |

Those workers peaked at 1,916 MiB, and at 1,985 MiB while restoring an 85% backlog. A worker of 64 MiB holds a backlog of
53 to 71% of that, and peaks at 61 MiB. A standing backlog is written to the store 1.00 to 1.03 times, however many
checkpoints pass. One source and sink of 64 MiB tokens need 320 MiB.

### Python and the products

`python python/benchmark.py DIR [--observation STORE]`, on six cores of A while it was busy with other work. Each
figure is one run, to and from the page cache of a local disk. The observation has 1,200 antennas and two integrations.

| what | bytes | the plain command | Python | Python's peak memory |
| --- | --- | --- | --- | --- |
| feeding, until durable | 2 GB | 3.0 s | 3.1 s | 80 MiB |
| streaming a sink | 2 GB | 0.80 s | 0.95 s | 82 MiB |
| 32 beams as filterbank | 120 MB | 0.15 s | 0.55 s | 89 MiB |
| visibilities as UVH5 | 2.95 GB, which become 4.93 GB | 1.9 s | 7.4 s | 284 MiB |
| the picture | | | 1.9 s | 757 MiB |

### Reading and feeding

`bench/interfaces.py --s3` at 5e600a4, on six cores of C while other work loaded the rest. Each figure is the median of three
runs of the whole command, with a warm page cache and no worker up. S3 is MinIO on the same machine, with etcd.

| job | command | directory | S3 |
| --- | --- | --- | --- |
| one sink of 8 kB | `status`, `events`, `cat` or `export` | 8 to 9 ms | 16 to 21 ms |
| one sink of 1 GiB | `status` | 9 ms | 16 ms |
| | `cat` | 5,582 MB/s | 2,238 MB/s |
| | `cat` of its last 8 bytes | 22 ms | 35 ms |
| | `export` | 1,023 MB/s | 1,139 MB/s |
| | `export --no-sync` | 2,638 MB/s | 1,944 MB/s |
| 4,000 sinks, each given 20 tokens of 64 bytes a second for 60 s | `status` | 35 ms | 31 ms |
| | `cat` of a sink | 585 ms | 872 ms |
| | `cat` of its last 8 bytes | 28 ms | 32 ms |
| | `cat` of its first 8 bytes | 369 ms | 748 ms |
| | `export` (307 MB) | 2.4 s | 5.2 s |
| | `export --no-sync` | 3.1 s | 3.8 s |
| one live source | `feed` of 8 kB | 33 ms | 59 ms |
| | `feed` of 1 GiB | 1,062 MB/s | 680 MB/s |

For 4,000 small files, syncing costs less than these runs differ by.
A recording of 1 GiB is opened and checked in 6 ms, and played on one thread at 3,613 MB/s (VDIF) or 8,531 MB/s (DADA).
Reading the start of a sink has since become cheaper: it reads one in 32 of the index's chapters, back to where the sink began.
Exporting 91 MB from 20,000 sinks took 308 MiB, in one run of a development build of a8e2861.
