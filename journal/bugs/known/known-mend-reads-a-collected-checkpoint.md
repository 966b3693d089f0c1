# A mend waited two minutes for a checkpoint that the job had deleted

Found by an independent tester (a model).

- **How it showed:** On a bucket, a mend of a job that was just starting hung, and was then refused with a false cause.
- **Cause:** The client doubts a missing object for 120 s, and did not look at the log meanwhile.
- **Fix:** It follows the log while it reads, and begins again when the job has another checkpoint.
- **Test:** `tests/bugs/known/mend_hangs_on_a_checkpoint_that_is_collected.py`.
  It fails at 375b2e2, but it depends on a race: a later build without this fix passed it twice, for a reason that was not found.
