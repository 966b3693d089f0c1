# The baseline

Commit 8dafb5f0a6465fd0f4300358c5d168335248f016. All later speed is measured against it.

`bench/observation.py --seed 23`: 1,200 antennas, six integrations, 32 workers of one thread and 3 GiB, on 32 idle virtual
cores of a Zen 4 EPYC. The seed had not been used before. A plain int8 correlator ran on all cores just before each run, built for x86-64-v4
with VNNI; its bound is G CMAC/s over 600.5 a sample, times 2 bytes, over 32 cores.

| run | G CMAC/s | bound | MB/s per core | of the bound | seconds | digest |
| --- | --- | --- | --- | --- | --- | --- |
| first | 1,359 | 141 | 101.1 | 71% | 112.0 | 851c37f80fdd2a95 |
| second | 1,336 | 139 | 122.3 | 88% | 92.6 | the same |
| a worker killed half-way | 1,420 | 148 | 74.7 | 51% | 151.5 | the same |

The aim was at least a third of the bound. Why the first run was slower than the second is not known; it was the first to touch that
much memory in a while, and spent 20% in the kernel against 17%.

## On the way

**The allocator's timer.** mimalloc gave free memory back every second, and the kernel cleared it again: 18% of one profile.
Giving it back only on demand (3e1e77c), with aligned tokens no longer padded, was timed alternately on an idle Zen 3 with AVX2,
over three integrations: 47.0, 51.6 and 51.4 MB/s per core before, and 52.4, 53.1 and 53.1 after. I had expected about 15%; the
profile was taken on a loaded machine while the dump queues were first filling.

## Where to look next

- The killed run made 3,651 detections and 276 starvation growths, against about 500 and none. On 31 workers some have nine
  correlators and others up to 48 antennas, and one worker's share of the work then sets the pace.
- Zeroing output tokens takes about 5% of CPU, and sockets about 15%.
- 400 workers on 32 heavily loaded cores finished 12 blocks in 114 s. Sinks' inquiries, which go on twice a second however
  slowly the job moves, were then 80% as many bytes as the tokens, and deadlocks stalled for up to 16 s.
