# `set` never reaches a stage that reads no more of its first input

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A Python stage read one calibration from its first input, which stayed open, and then scaled samples from its second. `set` exited 0 with "from token 2 on", and the status and an event listed the change. None of the 100 later samples had it.
- **Promise:** A change takes effect at "about its next firing", or `set` exits 2 (docs/changes.md).
- **Cause:** A position counts only the first input's tokens, and is one beyond those that were read. A stage that reads that input seldom gets the change late, and one that has done with it never does.
- **Open.** The manual now says which input counts. Counting all inputs would change what logged positions mean, and in lockstep a position must be a block. Refusing when the stage is reading another input would refuse sound changes by chance. Neither was built.
- **What a fix needs** (by reading; not built): Nothing tells a stage that has done with its first input from one that reads it seldom, whose changes work. So a refusal breaks the second.
  Counting all inputs only for stages with their own `reads` would take away the refusal once the first input has ended, which two scripts require.
  That leaves a second position for each change, in the sum of all inputs, with the first to be reached counting. Holds, `settings_reached`, plans, mends and the reference executor would each need it, in new formats.
- **Test:** `tests/bugs/feeds/set_never_reaches_a_stage_that_has_read_its_first_input.py`.
