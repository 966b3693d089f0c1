# One damaged checkpoint was fatal for a live or mended job

- **Found by:** The project's own notes (K4).
- **How it showed:** One bad byte in the newest checkpoint failed the job for good, with all of its unread input.
- **Cause:** Each checkpoint at once deleted the one before, and freed the input behind it. Such a job cannot replay from its beginning.
- **Fix:** The log keeps the one before as a spare, and deletions and trims follow that one. If the newest cannot be read, the leader commits the spare again, so the two change places.
  If that is lost too they change back, so that the job resumes once the newest is put back. No record is new.
- **Test:** `tests/bugs/operator/live_job_fails_if_its_newest_checkpoint_is_damaged.py`. The simulator runs the later trims, but loses no checkpoint of such a job.
- **Cost:** One more checkpoint in the store, and input for one more period between checkpoints, on workers' disks too. A new leader frees no input at its first checkpoint.
- **A first checkpoint** has no spare, and its loss failed the job though no input had been freed (`operator/live_job_with_all_its_input_fails_without_its_first_checkpoint.py`; found by an independent tester, a model).
  The leader took a position above 0 for freed input, which holds only for a checkpoint of an earlier release. It now asks the journal.
- **A piece that the two share,** such as a standing backlog, cost both (`operator/live_job_fails_without_a_piece_that_its_checkpoints_share.py`). The leader now has the store copy each object that a checkpoint takes over from an earlier one,
  and a restore reads that twin if the object is missing or damaged. Only what stands still is stored twice, once, and its bytes cross no worker. Freeing doesn't wait for twins, since a full store would have no way out. So a piece is single until its copy ends.
- **What is left:** Losing both is still fatal (`operator/live_job_fails_without_its_checkpoint.py`, expected to fail), and no fix is possible: the state follows from input that is gone, and no copy of it is left.
  A second reader (a model) agrees: the script deletes every checkpoint, so more of them would not help, and keeping all input would break the promise that space stays flat.
