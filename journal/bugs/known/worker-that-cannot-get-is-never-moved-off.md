# A worker whose downloads fail is never moved off (open)

**Found by** a tester (a model), with a proxy that resets one worker's downloads of a job's objects and passes its puts. 665b144 has it too.

**How it shows.** The fed job stays paused beside idle spares, and `status` names the worker and the error. It goes on once the path is repaired. Nothing is lost.

**Cause.** A worker that waits tries the store only with puts (`worker/access.rs`). They pass, so it is never a suspect.

**Two designs were rejected on reading the code. Neither was built.**

- *Repeat the failing read as the try.* That read also fails if an object is withheld from everybody, as MinIO does for up to two minutes, or if an
  antenna's holders are away. The other workers try only puts, so each worker that the job came to would seem alone, and a leader among them would give way.
- *Read the try's own fresh object back.* That would find a path that drops all large downloads, but not this fault, which spares keys outside `jobs/`.

A fix needs another worker to make the same read before the first is blamed, which takes a new message.

**Test.** `known/worker_that_cannot_get_is_never_moved_off`, expected to fail. The tester's control was a move within 60 s when all calls are refused, which took
up to 45 s on a busy machine, and which the script for puts checks already. The control is now that the job saves all after the repair.
