# A Python stage's `print` failed or hung its job

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** With the worker's standard error closed, full or unread.
- **Cause:** Python was given the worker's own descriptor.
- **Fix:** It gets a pipe, which a thread copies to the writer that drops what cannot be written. Python also no longer ignores
  SIGTERM in a way that its children inherit, which hung a `Pool` in `fire`.
- **Test:** `tests/bugs/clients/print_needs_workers_stderr.py`.
