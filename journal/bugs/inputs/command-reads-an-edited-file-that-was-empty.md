# A command reads an edited file that was empty

**Found by** a tester (a model).

**How it showed.** A `command` ran `grep -v -f LIST`, and the list was empty when the job was submitted. It got an entry while the job ran. The job finished, with output that followed two lists.
With an entry from the start, the same edit failed the job.

**Promise.** "Any file that an argument names by its full path" must have the same checksum at every run (`docs/files.md`).

**Cause.** `Command::named_files` in `crates/external/src/command.rs` leaves out files of no length, to spare those of `/proc`.

**Test.** `inputs/command_reads_an_edited_file_that_was_empty`.

**Fix.** Empty files are pinned too. The system's own are told by their paths.

**Cost** (by reading, not timed). A job fails if an empty file that its command names is written to, even by that command.
