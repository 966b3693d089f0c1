# After an upgrade, a mend left a state's functions on their old code

- **Found by:** An independent tester (a model).
- **How it showed:** df82f81 had saved `state.step = scaled`. After a mend of `scaled` the tokens were as before, with exit 0.
- **Cause:** That format has functions whole, with copies of their globals. A restore mapped only its classes to the code's, so each later save wrote the functions whole again.
- **Fix:** `stages/earlier.py` gives such a function the code's own globals if its code is unchanged, and a method the stage itself. In the first format a changed one is found by name.
  A changed lambda fails the job by name; mend it back, and again after a checkpoint.
- **Test:** `tests/bugs/operator/mend_after_an_upgrade_runs_a_states_old_function.py`, and `python/tests/test_first_format.py`.
- **What lost:** Finding every whole function by name. Today's states have such functions too, from `exec` and dataclasses, and those must stay as they are.
- **What is left:** A function keeps its old code if the mend that first restores it renames it, or changes it after 665b144 has saved it again.

Expected to fail, for what is left: `test_a_function_that_the_first_mend_renames_does_not_keep_its_old_code`, `test_a_function_that_the_second_release_saved_again_does_not_keep_its_old_code`.
