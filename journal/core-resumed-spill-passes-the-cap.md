# A resumed job that spills took a worker of 64 MiB up to 6% past its cap (partly fixed)

**Found by:** an independent tester (a model).

**How it showed:** After a few rounds of `cancel` and `submit`, workers peaked at 65 to 68 MiB. Left alone they stayed at 61.

**Cause:** Tokens that come back from the disk are allocated by the spilling threads, and only a page's own thread can give it back. Those
tidied only after a request, so they kept the old run's pages while the new run filled its queues. That was read from the code, and is
only a part of it: a rarer peak remains, whose cause was not found.

**Fix:** They also tidy while idle, every 10 ms if memory is short.

**Test:** `tests/bugs/core/_resumed_spill_passes_the_cap.py`, which CI doesn't run, as its result is a matter of luck. Three workers peaked at 65.3 to
67.1 MiB before, and six at 61.3 to 65.2 after. With two threads in place of four, one of six still reached 65.3, so that was not kept.

**Cost:** Once a worker has spilled, four threads wake four times a second, or a hundred.
