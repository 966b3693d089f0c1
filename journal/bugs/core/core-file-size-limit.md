# Under a file-size limit, a spill killed its worker

**Found by:** an independent tester (a model).

**How it showed:** With `ulimit -f` under 1 GiB, each worker in turn died of SIGXFSZ.

**Cause:** Spill files were always made 1 GiB long.

**Fix:** They are no longer than the limit, and a chunk that is longer is refused.

**Test:** `tests/bugs/core/file_size_limit_kills_spilling_workers.py`.
