# The manual gave `kahn why JOB`, which is refused

- **Found by:** A tester (a model).
- **Cause:** The command takes a process too, as docs/commands.md says. docs/deadlocks.md was mistaken.
- **Fix:** That page gives `kahn why JOB PROCESS`. It costs nothing.
- **Test:** `reports/why_needs_more_than_the_manual_gives_it`.
