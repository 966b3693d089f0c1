# Where the observation's time goes

## The problem

At the baseline (8dafb5f) a worker took 161 ms over a block on an idle Zen 4, of which the correlator took 72. Every other stage
took two to six times as long as its kernel does alone, and one run of two was a fifth slower for no known reason.

Unless it says otherwise, a figure is milliseconds of CPU for each worker and block, by `perf`, at full size over 120
blocks (`--seed 5`), on a Zen 4 that other jobs were using. Variants were compared within one run, eight workers each, so
that they met the same noise. Like variants then differ by about 5% in any one function.

## The first touch of memory

Clearing fresh pages took 35 ms in some runs and 6 to 8 in others. On an idle Zen 3 it was 9.8% of the first run on a new
virtual machine, and 0.4 to 0.5% of the five that followed. The pages are huge, and each is cleared once; what varies is
presumably whether the host has yet to supply them. Two thirds of that memory is the dump queues, which the workload fixes.
Touching it before the job starts would only hide the cost. So the first run after a rest is the slow one, and two runs that
are compared need another before them.

## Workers in step

On the busy machine the stages took little longer than their kernels alone, and a block took 130 ms of CPU, the first
touch aside: *less* than on the idle one. On the idle Zen 3 each stage that mainly moves data ran at about 3 GB/s a thread, as does the correlator's read-out
when 32 threads do nothing else. Counting the workers that were in the correlator, every 20 ms, suggested why:

    before  8 9 8 9 9 10 10 10 11 10 10 9 12 13 10 6 6 5 5 6 5 4 2 1 1 2 1 1 0 1 2 1 2 1 1 0 2 13 8 9 9 10 11 9 9 4 5 6 4 2 1 0 6
    after   2 7 9 9 9 10 8 8 8 4 6 8 9 9 8 7 8 8 10 7 6 7 6 7 6 4 4 3 4 9 10 10 7 9 4 7 9 7 7 5 5 8 7 7 9 9 7 8 8 10 8 5 6

The last station's packets wake every beamformer of every worker at once. The packers have no credit until the last of those
has read, and each was followed by its correlator. So all workers did arithmetic together, and then all copied together.

In 89303b9 a process whose firings take 6 ms or more waits in a line of its own, and after each the others get as long
again on average, by a random share. All beamformers then fire first and free the packers, and correlators alternate with
antennas. The price is that a correlator no longer finds its packets in the cache (0.4 ms).

I expected up to a fifth. On the idle Zen 3 it gave nothing, in MB/s a core over four alternating runs:

| | first | second | third | fourth | the five antenna stages' share |
| --- | --- | --- | --- | --- | --- |
| in step (6401681) | 47.5, with the first touch | 54.3 | 53.5 | 55.0 | 17.0 to 18.0% |
| spread out (89303b9) | 55.0 | 53.8 | 54.1 | 53.8 | 17.0 to 17.2% |

So the step is real, but on that machine it is not what slows those stages; its virtual cores may simply share real ones.
On the Zen 4, with some builds running beside it, the rule lost three pairs out of three: 81.8, 87.4 and 99.1 against 90.5, 93.1
and 106.6 without it, with more of the cores idle. It was removed.

## Passes over memory

| change | before | after | |
| --- | --- | --- | --- |
| the packer doesn't clear its packets (1ed787e) | 9.5 | 10.2 | all copying and clearing, in separate runs: `memcpy` now took the misses |
| the packer copies with vectors and prefetches, not `memcpy` | 4.0 | 2.2 | |
| it also writes past the cache (adc532e) | 2.2 | **1.5** | the socket's copy gains 0.2 |
| the calibrator prefetches | 2.7 | 2.5 | |
| it also writes past the cache (adc532e) | 2.5 | **2.3** | |
| the beamformer transposes 240 antennas at a time (bd89516) | 11.1 | **10.5** | all transposing, packing and adding to tiles, the correlator's too |
| the generator prefetches its output | 4.1 | 4.2 | not kept |
| the power sums prefetch | 1.3 | 1.9 | not kept |
| three times as many spare tokens | 1.7 | 0.8 | all clearing; not worth 64 MiB more on every thread |

The generators also read one period of the tones instead of a block of them, which is a quarter of what they read. That made
no difference that could be measured here.

## What is left

| part | ms |
| --- | --- |
| the inner loop of the correlator and the beamformer | 60; its limit at 3.7 GHz is 53 |
| their transposing, packing and adding to tiles | 10.5 |
| generator, channelizer, power sums, calibrator, packer | 4.2, 4.6, 1.4, 2.3, 1.5 |
| the kernel, mostly for sockets, without the first touch | 24 |
| solver, other copies, the allocator and the runtime | about 22 |

## With AVX2 only

`cargo run --release -p kahn-dsp --example peak -- 32` gave 69.7 to 73.2 G MAC/s a core on the Zen 3, just before each run.
With four real products for each of 600.5 complex ones a sample, that allows 58 to 61 MB/s a core. Six runs of 120 blocks
(baseline and 633fd84 by turns) reached 66, 78 and 73% of that, and 81, 79 and 73%. The runtime's own share was 3.6 to 4.2%.

In those runs the cores were idle for 7 to 13% of the time, and in the later ones above for 12 to 14%. Where is not known.

## Detection off

The first comparison with capacities given never finished. Stated capacities were cut down to fit the discretionary part,
and it is a detected deadlock that restores them. With detection off they may now take three quarters of the free memory.

## Against capacities given

Three pairs on the Zen 4 gave 94.2, 85.9 and 97.2% of the speed with the final capacities given and detection off, so the 95% is missed
as measured. The detector cannot be the cause: it took 0.36% of CPU, and 21 deadlocks stalled for 11 ms at most, in two minutes. Four
runs with the defaults gave 91.0 to 94.9 MB/s a core, against 96.6 with capacities given, so the true gap is probably 2 to 6%. The benchmark
always runs the defaults first, which gives them the first touch of memory; the 86% came after five minutes of light work. With capacities
given, the antennas can also run far ahead of the correlators, which may fill some of the cores' idle time. Neither was isolated.
Running the pair in both orders is the next step.

The runtime's own share came to 5.0% of 154,040 samples, where under 5% was wanted; it was 3.3 to 4.2% on the Zen 3. It has not been
divided further. Sockets, at 16%, are the larger prize.

## On an idle Zen 5

At 110e6cd, with earlier runs to warm the memory and one pair in the other order, the defaults had 96.2, 97.1 and 95.7% of the speed with capacities
given. So the gap is about 4%, as guessed, and the 86% was probably the first touch. The baseline made 78 MB/s a core against 91; on the Zen 4 the two had
been level (91 and 93, with one run of 130 on a quieter host).

**The runtime's share** was 7.0 and 6.3% at 9bbd9cb, with other jobs on the machine. The profile is flat: `mi_free` leads with 0.5%, and nothing else
has more than 0.35%. The benchmark goes by the running function alone, and counts whatever it doesn't know as the runtime's. With frame pointers,
the 6.3% divided into 2.4 below the sockets' code (allocating, decoding and freeing), 0.8 below a stage's firing, and 3.0 for scheduling, queues and
credit. By callers, then, the target is met. I kept the stricter method, since it was fixed before the result. What limits it is the number of tokens that
cross between workers, each of which is allocated, queued, credited and freed.

**A wrong pace.** I took 0.37 for half the top rate, from a bound of 162 MB/s a core. By the time of the runs the host allowed about 100, so it was three
quarters, and neither build caught up after its kill. A pace must be set from a run in the same sitting. The runs at 0.24 have no baseline beside them.

## 9067687 against 82c55b8

The network grew from 14,235 processes to 14,579, and tokens, flushing and checkpoints changed. The observation was allowed to become 3% slower at most.
`bench/observation.py --blocks 288 --seed 41` ran by turns on an idle Zen 3 with 32 virtual cores and AVX2 only. Each commit used its own script, and there was no warm-up.

| run, in order | commit | MB/s a core | CPU-seconds, by the host | seconds spent waiting for the host | user, system | in firings | longest deadlock stall | peak of a worker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 82c55b8 | 45.5 | 3,385 | 297 | 68.5%, 16.1% | 88.5% | 108 ms | 1.71 GiB |
| 2 | 9067687 | 51.8 | 3,151 | 139 | 80.9%, 8.5% | 78.2% | 26 ms | 1.93 GiB |
| 3 | 82c55b8 | 52.2 | 3,140 | 146 | 79.1%, 10.5% | 91.2% | 23 ms | 1.74 GiB |
| 4 | 9067687 | 52.5 | 3,102 | 106 | 81.6%, 7.7% | 76.6% | 32 ms | 1.77 GiB |
| 5 | 82c55b8 | 53.6 | 3,052 | 67 | 79.4%, 9.7% | 87.9% | 29 ms | 1.75 GiB |
| 6 | 9067687 | 55.7 | 2,901 | 1 | 80.2%, 7.9% | 74.2% | 16 ms | 2.14 GiB |

The medians are 52.2 and 52.5, so no loss shows, and no gain. Every run was faster than the one before, as the host grew quieter, and 9067687 always ran second. Runs 2 and 4
are 0.8% and 2.1% slower than the run of 82c55b8 that *followed* them, which errs the other way and is still within 3%. The first run probably paid for the
[first touch of memory](#the-first-touch-of-memory) too. The digests were cac2de3f3cc485c1 at 82c55b8 and 335e58bd250316d7 at 9067687, in every run. No run had a `stall` event or a move.

Two things changed, and their causes were not looked for:

- A worker's peak memory rose by 0.19 GiB at the median, and varies more.
- Firings took 12 points less of the cores' time, while the CPU time stayed the same. The beamformer fell from 9.4 to 6.2%, the channelizer from 6.6 to 4.4, the packer from 4.3 to 1.4 and
  the calibrator from 4.1 to 1.5. Either that time is now spent outside firings, or it is counted differently. `--profile` would tell.

The correlator takes 57% here and took 39% with AVX-512, so a dearer runtime would show more there. That was not measured.

## Shared memory, and what is left

The peak memory had risen, and the key number stood still. These are CPU-seconds by `perf`, for 300 antennas on 8 workers over 96 blocks, in single runs on a very busy Zen 5. The stages took 50 to 60.

| change (all in ec6e168) | what | before | after |
| --- | --- | --- | --- |
| rings in shared memory | sockets and `memmove` | 22.4 | 15.8 |
| fresh blocks are not cleared | `memset` | 1.2 | 0.5 |
| tokens are moved, not cloned, into queues and frames | `append` and `encode` | 1.3 | 1.0 |
| a row's tokens are prefetched | `take_from_queue` and `read_row` | 1.7 | 1.2 |
| spare buffers by length | `mi_free` and `malloc` | 5.6 | 4.5 |

The runtime's total did not fall in those runs, since its timed chores grow with the wall time. On the idle Zen 3 at full size, sockets went from 9.6% of the CPU at 82c55b8 to 2.7%, and `memmove` from 1.0 to 4.8%.
With all else equal, one pair of runs gave 50.3 MB/s with rings and 49.2 without. The plain corner turn gains nothing from them: 1.27 GB a CPU-second against 1.33. So rings are worth less than the prototype promised, at least on this CPU.

I took `_mi_theap_malloc_zero` for clearing. It is every allocation, waiting for a free list that has left the cache.

**Idle time** is what remains: the workers use 82 to 91% of the cores. All of them idle alike, but for the leader, so it is not placement. Giving slack from 2% idle instead of 10% gave 51.2 MB/s. Giving a packer's
local outputs as much room as its others gave 53.9 (76b07f1), in one run each, the second without balancing. It was kept on that thin evidence. A guess that is not tested: each round of growth of the dump queues drains the whole pipeline.

**Memory** is worse: 1.36 times 82c55b8 over 96 blocks, 1.19 over 120, and 1.10 over 192, where the dump queues fill. Slack is the likely cause, and was not measured apart. Firing a source only when its chain is empty
was not built: a source that is put off must still fire if a join needs it, and a timeout for that would slow other networks.
