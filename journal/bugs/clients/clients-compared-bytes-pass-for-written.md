# `write_file` took bytes that it had only compared for its own

**Found by** an independent tester (a model).

**How it showed.** A job rightly failed on an earlier result at its path. Run again, it overwrote that file's zeros. And if the two had the same heading, neither remedy that the cause named worked.

**Cause.** The run that follows a failure takes a checkpoint, whose state counted the equal bytes as written. A restore then labelled the file, and no longer replaced or made one.

**Fix.** The state says that they were only compared. Such a file stays another's. `replace = true` keeps the equal beginning in a new file, since the job cannot write it again, and the cause advises moving the file only where that works.

**Test.** `clients/second_run_overwrites_zeros_in_another_file`, `clients/write_file_cannot_go_on_past_another_files_heading`.

**Moving the file away** then failed the job until it was put back, since the checkpoint is past the equal bytes, and only that file had them.
Now the run that finds the difference first copies them to `.NAME.kahn-beginning`. A run that finds the path free makes the file of those, if they have the state's checksum.
The test is `clients/write_file_fails_once_a_file_with_its_heading_is_moved_away`. The cost is that copy, once for each failure; if it cannot be made, the cause does not advise the move.
Taking no checkpoint while a file is compared lost, since that can last for all of a job's output.
