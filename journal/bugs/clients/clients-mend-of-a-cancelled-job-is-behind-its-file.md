# A mend of a cancelled job came before what its `write_file` had written

**Found by** an independent tester (a model).

**How it showed.** A job was cancelled just after it had written a batch, and mended. Zeros in the file were overwritten with exit 0, and other bytes failed the job.

**Cause.** The mend judged the checkpoint by the log, which hears of a `write_file`'s progress only later.

**Fix.** The mend asks each affected sink whether its output has gone beyond its state. `write_file` looks at its label. Unless that rules it out, the job replays to a stand first.

**Test.** `clients/mend_of_a_cancelled_job_is_behind_its_file`.

**Not chosen.** Always replaying first would refuse the mend of a job whose `write_file` itself fails, or whose old build is gone.

**Limit**, from the code. A worker that is cut off, and still writes after the mend has looked, is not seen.

Expected to fail, for what is left: `a_run_that_is_cut_off_writes_nothing_after_a_mend_has_looked`.
