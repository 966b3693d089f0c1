# A restore copied a decorated function, and a sentinel in a namespace

- **Found by:** An independent tester (a model).
- **How it showed:** `state.phase is tracking` was false after a kill, with exit 0.
- **Cause:** Only a function with no data and no namesake had a name. The search for constants did not enter a `SimpleNamespace`.
- **Fix:** Any other function of the stage is a constant for as long as its variables are unchanged, and namespaces are searched.
- **Test:** `tests/bugs/clients/restore_copies_a_decorated_function.py`, `tests/bugs/clients/restore_copies_a_sentinel_in_a_namespace.py`, and `test_restored_functions_are_themselves_unless_their_variables_have_changed`.

## The fix parted a closure from its data

A new tester (a model) kept an array and a closure over it in a state. The closure came back as the constant, and the array as a copy, so later changes were never applied. Objects of a stage's own classes had the same hole.
Now a function is copied too if anything that it holds, and that can change, is. `tests/bugs/clients/restore_parts_a_closure_from_its_data.py` shows it.
For objects that cure is worse: a sentinel would stop being itself whenever it shares a table with the state. So an object stays itself, and the state [gets its parts back](../regression/regression-shared-parts.md).
The tests are `test_an_object_and_the_state_go_on_sharing_an_array` and `test_what_a_state_shares_with_an_object_is_changed_as_in_plain_python`.
