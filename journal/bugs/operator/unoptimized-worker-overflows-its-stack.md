# Unoptimized workers crashed when they got an antenna map

- **Found by:** A model tester, who saw it in 665b144 built with `--profile quick`.
- **How it showed:** Every worker that a map named died of SIGSEGV, with no message. Optimized builds, which all live tests use, did not.
- **Cause:** The future that serves a station is large, and unoptimized code keeps many copies of it in one frame. Three frames took 1.9 MB of the thread's 2 MiB.
- **Fix:** Its two large parts are boxed, and every thread that runs such futures has a stack of 8 MiB. The first try changed only the holder's thread, and an `io` thread then overflowed as it read samples. Boxing the connection's future changed nothing, and boxing each call left only 60 KiB to spare.
- **Test:** `tests/bugs/operator/unoptimized_worker_overflows_its_stack_at_a_map.py`, which builds an unoptimized binary.
- **Cost and limits:** Two allocations for each change of a station's epoch.
