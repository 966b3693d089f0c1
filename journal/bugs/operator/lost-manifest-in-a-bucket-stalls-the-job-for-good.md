# A manifest that a bucket had lost stalled its job for good

**Found by** a tester (a model) who was asked to break the second copy of a mend's checkpoint. The earlier releases have it too.

**How it showed.** With two workers, a job whose newest manifest was deleted still waited for the store after 480 s, though it had a spare.

**Cause.** A bucket's denial is doubted for two minutes. The leader handed over after 30 s with no answer, and the next began again.

**Fix.** A read that has neither failed nor been answered makes the leader hand over only after 150 s.

**Test.** `operator/lost_manifest_in_a_bucket_stalls_the_job_for_good`. It goes on after four minutes, since a worker doubts too; the tester's limit of 280 s became 480 s for that.

**Cost.** A leader whose reads only crawl keeps its place for two minutes longer.
