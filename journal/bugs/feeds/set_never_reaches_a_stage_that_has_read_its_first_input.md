# `set` never reaches a stage that reads no more of its first input

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A Python stage read one calibration from its first input, which stayed open, and then scaled samples from its second. `set` exited 0 with "from token 2 on", and the status and an event listed the change. None of the 100 later samples had it.
- **Promise:** A change takes effect at "about its next firing", or `set` exits 2 (docs/changes.md).
- **Cause:** A position counts only the first input's tokens, and is one beyond those that were read. A stage that reads that input seldom gets the change late, and one that has done with it never does.
- **Fix:** Outside lockstep a position [counts all inputs](../../decisions/settings.md#which-inputs-count). In lockstep this is still open.
- **Test:** `tests/bugs/feeds/set_never_reaches_a_stage_that_has_read_its_first_input.py`.
