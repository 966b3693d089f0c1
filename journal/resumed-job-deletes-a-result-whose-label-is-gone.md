# A resumed job deletes another's result if that one's label is gone

**Found by** a tester (a model) who was asked to break the labels' list of earlier jobs.

**How it showed.** A job with `replace = true` is cancelled before its first checkpoint. A second replaces the file and finishes, and its label is deleted. Resumed, the first deletes that result.

**Cause.** Only the label remembers that the first job has had its one deletion.

**Fix.** **Open.** No fix was tried. The job's log would have to record the deletion before it is made, and a sink cannot write there.

**Test.** `clients/resumed_job_deletes_a_result_whose_label_is_gone`, which is expected to fail.
