# A resumed job deletes another's result if that one's label is gone

**Found by** a tester (a model) who was asked to break the labels' list of earlier jobs.

**How it showed.** A job with `replace = true` is cancelled before its first checkpoint. A second replaces the file and finishes, and its label is deleted. Resumed, the first deletes that result.

**Cause.** Only the label remembers that the first job has had its one deletion.

**Fix.** The log has the time of a job's first start, and now also that of the first after a mend has added or changed a sink. Each later run's plan gives it to the sink. With no label of its own, that deletes only a file whose inode last changed before then. Any other is compared, as without `replace`, so a job still goes on in its own file.

**Tests.** `clients/resumed_job_deletes_a_result_whose_label_is_gone`, which now waits until the log has the start, and `a_later_run_replaces_only_a_file_that_is_older_than_the_first`. `clients/replace_works_on_a_file_that_is_newer_than_its_job` guards ordinary use.

**What lost.** Never deleting in a later run would fail a job whose worker died just before the deletion. What the log hears of a sink's reading comes 50 ms late, and not at all if it has read nothing. Failing at once would stop a job whose own label was deleted.

**Cost.** A job that started but never got to its deletion fails if the file has been touched since; move it away.

**Left.** The leader's date is compared with the file system's: `a_leaders_wrong_date_gives_no_second_deletion` is expected to fail. And, from the code, workers are told to go as the start is being committed, so a start that never reaches the log does not count.
