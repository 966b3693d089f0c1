# A `set` that has `reads` end its stage fails the job

- **Found by:** A tester (a model), by reading; then shown with a script. 36bdd967 does not have it.
- **How it showed:** A Python stage's `reads` raises `kahn.End` once it has passed `limit` tokens. `kahn set` made that 0 and exited 0, and the job failed: "its settings cannot be changed: kahn.stages.stage.End". With 1 it finished.
- **Promise:** With a new value "`open` runs again" and "`reads` is asked again" (docs/python-stages.md). Only `fire` is documented to raise `End`, but `reads` may everywhere else.
- **Cause:** `Instance._unpack` now assigns the new values before it calls `start` and `reads` on a first state, which the restore then throws away. Nothing catches `End` there.
- **Suggested fix:** Catch `End` there, as `_ask_again` does.
- **Test:** `tests/bugs/tools/set_that_has_reads_end_its_stage_fails_the_job.py`.
