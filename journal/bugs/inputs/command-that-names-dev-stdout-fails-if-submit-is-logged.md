# A command that names /dev/stdout fails if `submit` is logged

**Found by** a tester (a model).

**How it showed.** A `command` had the argument `of=/dev/stdout`. The job was submitted by a script whose output went to a log file with a line in it, as under `nohup`, cron or Slurm.
The job failed at once: "/dev/stdout is not the file that the job was submitted with". Submitted with its output on a pipe, it finished.

**Promise.** A command turns its standard input into its standard output (`docs/files.md`). No file had changed.

**Cause.** `Command::named_files` in `crates/external/src/command.rs` pins every argument that leads to a regular file with a length. `/dev/stdout` leads to the submitter's log, and on a worker to the worker's.
By reading, `/dev/stdin`, `/dev/stderr` and `/dev/fd/N` do the same. It came with 7785dcb8.

**Test.** `inputs/command_that_names_dev_stdout_fails_if_submit_is_logged`.

**Fix.** Paths under `/dev` (but not `/dev/shm`), `/proc` and `/sys` are not pinned.

**Cost** (by reading, not timed). Nothing in speed or formats. A change to a file under those paths goes unnoticed.
