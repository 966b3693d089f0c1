# A shared backlog that only just fits was out of memory more often

- **Found by:** A new tester (a model), who was given fixes to the core to break.
- **How it showed:** 17 MiB that four branches share was out of memory on 64 MiB in 5 runs of 7, against none of 6 at 665b144.
- **Cause:** An overdraft is what the worker is measured to have unused. That counted all of the program's resident code, some 20 MiB, most of which ran only at start-up. So it fell as the program grew.
- **Fix:** A worker that is short of room drops its code before it measures, as it does its free memory. It still allows 16 MiB for code that comes back.
- **Test:** `tests/bugs/core/code_that_ran_once_crowds_out_a_shared_backlog.py`. With tokens of 64 KiB the largest such backlog rose from about 26 MiB to 29, and with tokens of 1 MiB from 15 to 17.
- **Not shown:** The tester's own network was not kept, and no optimized build of 665b144 was at hand to compare with.
