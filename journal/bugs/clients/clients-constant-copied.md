# A restore parted a Python state from a constant that it named

- **Found by:** An independent tester (a model).
- **How it showed:** `state.mode = LOUD`, and after a kill `state.mode == LOUD` was false. The job saved 99 for 180, with exit 0.
- **Cause:** Only classes, functions and modules were saved by name. Any other object of the code came back as a copy, and states were compared by value.
- **Fix:** `stages/constants.py` finds the sentinels and own objects that equal only themselves, among the globals and attributes. One that a state holds is
  saved as its place, if it and all that it leads to are exactly as they were when the stage opened. Any other is saved by value, as before. After a mend it is the
  object of that name, or the only one that is as it was; otherwise the job fails by name.
- **Test:** `tests/bugs/clients/restore_copies_the_constant_that_a_state_names.py`, and `test_a_state_goes_on_referring_to_the_codes_own_objects`.
- **What failed:** The first fix had [six faults of its own](../regression/regression-constants.md).
- **What is left:** Objects that have changed, that hold over 64 KiB or that come after the first 20,000 are copies, as are lists and arrays. A state that holds
  both a constant and a list inside it gets a copy of that list.
  `test_a_state_goes_on_referring_to_any_object_of_the_codes` is expected to fail for the first three. By reading, refusing them would stop sound stages that hand an object to their state,
  and naming large ones needs two sets of tables at a `set`.
- **Also tried, and dropped:** With no limits, large and late objects are right, but `test_a_set_never_has_two_sets_of_tables` fails, and every save pickles all of the stage's tables.
  Refusing to save a changed or large one stopped the sound stages of nine tests and four scripts.
