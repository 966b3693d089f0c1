# A `set` opens a Python stage's tables twice, and fails a job that fitted

- **Found by:** A tester (a model), by reading; then shown with a script. 36bdd967 does not have it.
- **How it showed:** A stage that declares 320 MiB of `table_bytes` ran on a worker of 640 MiB. `kahn set` exited 0, and the job failed: "Python took 573.3 MiB, but this thread's stages declared 448.0 MiB".
- **Promise:** `table_bytes` "covers what `open` keeps" (docs/python-stages.md). A `set` that would take more memory exits 2 and changes nothing (docs/changes.md).
- **Cause:** If the state names any constant, even a global sentinel, `Instance._with_own_constants` opens a second instance with the old values while the new one is open.
- **Suggested fix:** Never have both open. Open no second one for constants that `open` did not make.
- **Test:** `tests/bugs/tools/set_opens_a_python_stages_tables_twice.py`.
