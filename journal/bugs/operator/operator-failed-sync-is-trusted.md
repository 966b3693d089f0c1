# Bytes whose sync had failed were trusted

**Found by** an independent tester (a model).

**How it showed.** On a thin volume whose pool filled for a moment, `export --free` exited 1. Run again, it exited 0 and freed 40 MiB that were zeros after a remount. A resumed `write_file` job finished with holes in the same way.

**Cause.** Both compared what the file showed with what they would write, and skipped equal bytes. Linux marks pages clean after a failed write-back, so the next sync wrote nothing.

**Fix.** In a file of their own, both write equal bytes again. A file that `write_file` has yet to prove its own is synced and dropped from the cache before it is compared. Workers' disks, the store and plain exports write new files, and were not affected.

**Test.** `operator/freeing_export_trusts_bytes_whose_sync_failed`, `operator/write_file_trusts_bytes_whose_sync_failed`. The second makes room at the first error in one trial, and in another only once the job has failed, as the tester did.

**What failed.** The first script's set-up failed 3 times in 9, when the label's own block lay outside the pool. The pool now keeps 1 MiB free.

**Cost.** A replay writes its bytes again.
