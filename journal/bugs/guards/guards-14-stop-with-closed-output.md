# `stop` exited 0 for a deadlocked job if its output was closed

Found by an independent tester (a model).

- **How it showed:** Exit 0 in place of 3.
- **Cause:** The error of printing took the place of the result.
- **Fix:** It prints with `confirm`.
- **Test:** `tests/bugs/guards/stop_exits_0_when_its_output_is_closed.py`.
