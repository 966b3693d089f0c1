# SIGTERM to all of a worker's processes failed a stage that runs a program

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** Its child died of the signal, and the exception was taken for the stage's own.
- **Cause:** Children no longer inherit an ignored SIGTERM.
- **Fix:** An error within 30 s of that signal ends Python by it, which the worker forgives.
- **Test:** `tests/bugs/clients/sigterm_fails_stage_that_runs_a_program.py`.
