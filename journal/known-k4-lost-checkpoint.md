# One damaged checkpoint was fatal for a live or mended job

- **Found by:** The project's own notes (K4).
- **How it showed:** One bad byte in the newest checkpoint failed the job for good, with all of its unread input.
- **Cause:** Each checkpoint at once deleted the one before, and freed the input behind it. Such a job cannot replay from its beginning.
- **Fix:** The log keeps the one before as a spare, and deletions and trims follow that one. If the newest cannot be read, the leader commits the spare again, so the two change places.
  If that is lost too they change back, so that the job resumes once the newest is put back. No record is new.
- **Test:** `tests/bugs/operator/live_job_fails_if_its_newest_checkpoint_is_damaged.py`. The simulator runs the later trims, but loses no checkpoint of such a job.
- **Cost:** One more checkpoint in the store, and input for one more period between checkpoints, on workers' disks too. A new leader frees no input at its first checkpoint.
- **A first checkpoint** has no spare, and its loss fails the job though no input has been freed (`operator/live_job_with_all_its_input_fails_without_its_first_checkpoint.py`, expected to fail; found by an independent tester, a model).
  The leader takes a position above 0 for freed input, which still holds for a checkpoint of an earlier release. It would have to ask the journal, and has no request for that.
- **What is left:** Losing both is still fatal (`operator/live_job_fails_without_its_checkpoint.py`, expected to fail), and no fix is possible: the state follows from input that is gone, and no copy of it is left.
  So is damage to a piece that the two share, such as a standing backlog, or to a mend's own checkpoint before the next. Storing each checkpoint twice would cover those, but would double the writes of a store that the full array already swamps.
