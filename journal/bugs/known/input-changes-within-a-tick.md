# An input that changed within its timestamp's tick was read unnoticed

- **Found by:** A tester (a model), from a list of promises that had no test.
- **How it showed:** On an ext4 with whole seconds, a file was written, submitted and changed within one second. The job saved the changed line, with exit 0.
- **Cause:** A stamp stood for the summed bytes, though a later write could leave it the same.
- **Fix:** A submission waits out the stamp's tick before it sums. A worker remembers nothing of a check that it made within one. A command's program is treated alike.
- **Tests:** `a_stamp_is_trusted_only_once_its_tick_is_over`, and `tests/bugs/known/input_that_changes_within_a_second_is_read_unnoticed.py`.
- **Cost:** Submitting a file that has just been written waits up to 20 ms, or 2 s where times are whole seconds. A file whose time is ahead of the worker's clock, and is not the submitted one, is checked at every read.
- **What is left:** A file server whose clock is behind the submitter's.
