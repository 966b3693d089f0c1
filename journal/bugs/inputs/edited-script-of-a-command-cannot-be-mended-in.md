# The edited script of a command cannot be mended in

**Found by** a tester (a model).

**How it showed.** A `command` ran `sh SCRIPT` on live input, and the script was edited. The job failed, with "put that back, or mend the job to use the new one".
The mend exited 2: the job "must replay first", on "workers with its old build". Such a worker was up. The same happened to a job that was cancelled before the edit.
So without the old script the job cannot go on. A mend to a script of a new name works.

**Promise.** "Mend the job to use an edited one" (`docs/files.md`), and a failed job takes a checkpoint just before the failing firing (`docs/changes.md`).

**Cause.** Read. The run that is to take that checkpoint cannot start, since `Command::open` in `crates/external/src/command.rs` checks the files too. It could not repeat the old script's output either.
So the remedy works only if a checkpoint already covers all saved output. The refusal does not say to put the old script back, and to give the new one another name.

**Test.** `inputs/edited_script_of_a_command_cannot_be_mended_in`.

Open. The message and the manual now give the remedy that works, a new name. The refusal also quotes why the replay has failed.
Going on without the old script needs a checkpoint at the failing firing that takes no replay. A `command` could wait for the old script and not fail, but a job that is cancelled or loses a worker meanwhile would be just as stuck. Only a copy of the script in the store would do. Neither was built.

**Cost** (by reading, not timed). Nothing: only messages and the manual have changed.
