# A copy's job failed on the original's label, where it should wait

**Found by** a model, when two scripts failed on a busy machine.

**How it showed.** A copy's job was waiting for `init --restored`, and tried again every 8 s. If one try came while the original's label was there, the job failed.

**Cause.** That error was not marked as temporary. It only passed for one just after a worker's loss or a restart.

**Fix.** It is marked for a job that has written nothing and would wait for `init --restored` anyway.

**What lost.** Marking it always. A `stop` on a copy must end, which it does by the job's failure (`operator/stop_on_copy_cuts_originals_output_file`).

**Test.** `operator/copy_that_runs_first_takes_the_file` and `operator/restored_backup_that_runs_first_takes_the_file` now wait for such a try.
