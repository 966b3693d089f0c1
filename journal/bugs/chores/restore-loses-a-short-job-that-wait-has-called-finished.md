# A restore of etcd loses the output of a short job that `wait` has called finished

- **Found by:** A tester (a model), by comparing a job's status before and after a restore, for each way of learning that it has ended.
- **How it showed:** A job read a file, and `kahn wait` exited 0. The file was deleted. Only etcd was then lost, and after `init --restored` the job was `waiting` with nothing saved. It then failed for lack of its file.
  The same happened 8 s after the job's end, and after `status`, `cat` or `export`. With `kahn run` the output stays.
- **Promise:** "The copy has all that a command or `feed --acks` has acknowledged. A running job repeats its last few seconds" (docs/backups.md). This job was not running.
- **Cause:** The leader copies the log only before it deletes something, and a job that ends before its first checkpoint leaves nothing to delete. `wait` does not confirm the outcome, as `run` does. So the end stays uncopied until the next command that changes something.
- **Test:** `tests/bugs/chores/restore_loses_a_short_job_that_wait_has_called_finished.py`.
- **Fix:** The leader copies the log after each record that stops a job, and `wait` copies it before it exits.
- **Cost:** Two more copies of the log for a job. `wait` can take 10 s longer on a store that hangs, and then warns.
