# A resumed job went on in a file that another job had replaced

**Found by** an independent tester (a model).

**How it showed.** A job was cancelled, a second replaced its file, and the first was submitted again. Its last token matched, so it went on and overwrote zeros. Both finished, and the file was neither's.

**Cause.** A label that named another job was ignored.

**Fix.** A job that has written fails at another's label.

**Test.** `clients/resumed_job_writes_over_a_file_that_was_taken_over`.

**What failed.** Applying that to `Trial`, in which each restore is a job of its own.

**Cost.** After putting the file back, the user must delete the other label too.
