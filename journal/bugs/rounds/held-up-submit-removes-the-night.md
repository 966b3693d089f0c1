# A held-up submit removes the night

**Found by** a model, by reading `submit`, and shown on the release build. 36bdd967 has it too.

**How it showed.** A `submit` of a new night was paused while it waited for a silent holder. The same command was run again, and the night
saved 14 MB while the disks went round past its start. When the first `submit` woke, it exited 2 with "the workers no longer hold all of the
samples", and the night was gone with all its output.

**The promise.** What was shown as saved is never lost. A command that exits 2 does so before anything runs.

**Cause.** `Switches::bind` takes `is_new` from the ledger as it was when the command began. After recording and binding, it checks the start
again, and on a refusal cancels and removes the job of that name. It does not ask whether this command made that job, nor whether it has read its start
or saved anything. By reading, one `submit` that is paused just after it has bound its job does the same, and so does `observe --submit`.

**Fix.** `submit` withdraws the job only in a change that finds the same folder, with no checkpoint beyond its input's start. Samples are released only behind
such a checkpoint. So a job that has one has used its start, and one that has none has made nothing from samples that are gone.

**What failed.** The first fix only cancelled the job, which the same `submit` then resumed with no check of its start. The second spared a job with any
output, and so kept an observation for its manifest. A tester showed both, in `tests/bugs/seconds`.

**Cost.** None.

**Test.** `tests/bugs/rounds/held_up_submit_removes_the_night.py`.
