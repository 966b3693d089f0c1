# A long parameter took a worker past `--memory`

**Found by:** an independent tester (a model).

**How it showed:** A list of four million weights took a worker of 256 MiB to 353.

**Cause:** Parameters are held as JSON values, 32 bytes each, by the leader and again by the thread that starts the process.
Neither reserved anything for them.

**Fix:** Both reserve for parameters beyond 2 KiB, so such a job is refused with a `--memory` to try.

**Test:** `tests/bugs/core/long_parameter_passes_the_cap.py`.

**Notes:** A job that an older version submitted has no such figure for its leader.
