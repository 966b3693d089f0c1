# `KAHN_ALLOW_PROGRAMS` overrode `allow_programs=False`

- **Found by:** An independent tester (a model).
- **How it showed:** Workers that a script had told to run no programs ran a job's command.
- **Cause:** A false flag is left out of the command line, and the worker then reads the variable.
- **Fix:** `False` sets the variable to 0 for that command. The default of `run` is now `None`, so the variable still counts when nothing is said.
- **Test:** `tests/bugs/clients/local_workers_allow_programs_though_told_not_to.py`.
