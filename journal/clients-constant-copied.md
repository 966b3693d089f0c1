# A restore parted a Python state from a constant that it named

- **Found by:** An independent tester (a model).
- **How it showed:** `state.mode = LOUD`, and after a kill `state.mode == LOUD` was false. The job saved 99 for 180, with exit 0.
- **Cause:** Only classes, functions and modules were saved by name. Any other object of the code came back as a copy, and states were compared by value.
- **Fix:** `stages/constants.py` finds the plain objects and sentinels among the globals and attributes. One that a state holds is saved with its place and its
  attributes. A restore gives the stage's own object, with those attributes. After a mend, one that had never changed is what the new code makes it.
- **Test:** `tests/bugs/clients/restore_copies_the_constant_that_a_state_names.py`, and `test_a_state_goes_on_referring_to_the_codes_own_objects`.
- **Cost, and what is left:** Saving only the name would lose changes that were made through the state. Lists, arrays and objects that pickle themselves still come back as copies, as do
  objects more than two steps into a global, or in a container of over 1,000 items; they compare by value as a rule, but not with `is`.
