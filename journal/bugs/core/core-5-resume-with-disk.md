# A job that was out of memory did not resume with `--disk`

**Found by:** an independent tester (a model).

**How it showed:** It stopped at once, as its checkpoint did not fit.

**Cause:** `--disk` sets an eighth of the memory aside for antennas, and the checkpoint had filled the budget without that.

**Fix:** A worker that listens to no antenna lends that eighth to a restore, as an overdraft. The advice of a `--memory` to try
now allows for the eighth too.

**Test:** `a_checkpoint_that_fills_a_worker_is_restored_on_one_with_a_disk`, and
`tests/bugs/core/out_of_memory_job_does_not_resume_with_disk.py`.
