# A resumed job that spills took a worker of 64 MiB up to 6% past its cap

**Found by:** an independent tester (a model).

**How it showed:** After a few rounds of `cancel` and `submit`, workers peaked at 65 to 68 MiB. Left alone they stayed at 61.

**Cause:** Tokens that come back from the disk are allocated by the spilling threads, and only a page's own thread can give it back. Those
tidied only after a request, so they kept the old run's pages while the new run filled its queues. That was read from the code, and is
only a part of it. Sampling the worker showed the rest: the program's own pages come in with no allocation, so the gauge doesn't look. After they were dropped, 14 MiB came
back within 20 ms, beside 50 MiB of data, since each fault maps 64 KiB.

**Fix:** They also tidy while idle, every 10 ms if memory is short. Under 256 MiB a fault maps only 8 KiB of the program, which then stays at 11 MiB, not 18.

**Test:** `tests/bugs/core/resumed_spill_passes_the_cap.py`, which failed about one time in two. Three workers peaked at 65.3 to
67.1 MiB before, and six at 61.3 to 65.2 after. With two threads in place of four, one of six still reached 65.3, so that was not kept. With the smaller faults, three sampled workers peaked at 61.1 MiB or less, against 62.0 to 64.0.

**Cost:** Once a worker has spilled, four threads wake four times a second, or a hundred. A small worker has some thousands of mappings, and more page faults.
