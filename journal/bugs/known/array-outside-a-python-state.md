# An array on a Python stage was lost at a kill, unnoticed

- **Found by:** A tester (a model), from a list of promises that had no test.
- **How it showed:** A stage renewed a baseline on `self` every 100 firings. After a kill all its values were wrong, and the job finished.
- **Cause:** Arrays may be scratch space, so they were looked at only in five of the first 64 firings.
- **Fix:** At a save, if one has changed since the first firing, a second instance fires from the saved state without and with its contents. A difference fails the job. That now waits for [the real tokens](../../decisions/python-arrays-are-tried-on-real-tokens.md).
- **What lost:** Only trying the next real firing comes too late, since the checkpoint is then committed. Checking only stages that are quick by the clock missed it on a busy machine.
- **Tests:** `test_an_array_that_changes_late_is_found_at_a_save`, and `tests/bugs/known/array_on_a_python_stage_is_lost_at_a_kill_unnoticed.py`.
- **Cost:** Up to a twentieth of the time of two processes of each class, if they use scratch arrays.
- **What is left:** A stage that is too large to be tried, all but two processes of a class on a thread, and an array that matters only to some firings or tokens.
  A mend before the next firing also hides one: `known/array_on_a_python_stage_is_lost_at_a_mend_unnoticed`, expected to fail.
