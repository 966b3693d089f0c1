# One lost object of a mend's checkpoint failed the job for good

- **Found by:** An independent tester (a model), by reading [the twins of checkpoints](../known/known-k4-lost-checkpoint.md); then shown with a script.
- **How it showed:** A job was mended with its workers off. Without one object of its checkpoint it failed: "it had another network at its beginning". `init --moved` refused a store that lacked an object whose twin was there.
- **Cause:** A mend drops the spare checkpoint, which is the old network's, and made no twins. Only workers read twins, and only those of earlier checkpoints' objects.
- **Fix:** A mend has the store copy every object of its checkpoint before it commits. The leader reads the twin of a mend's manifest, and tells workers that all of that checkpoint may have twins. `--mend` and `--moved` take a twin too.
  Having workers always try a twin was dropped: on a bucket, one that was never made would delay going back to the spare checkpoint by two minutes.
- **Test:** `tests/bugs/operator/mended_job_fails_without_one_object_of_its_checkpoint.py`.
- **Cost:** The mended checkpoint takes twice its room until two more are taken, and a running job stands still for the copies, at most 10 s more.
- **Limit:** If the copies fail or take longer, as on a full store, the mend warns and goes on, since it may be the only way on for that job.
