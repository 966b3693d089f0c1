# After a mend, objects in a Python state ran their old code

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A helper object kept its old methods, and an enum's member no longer equalled itself.
- **Cause:** The state was pickled with its classes by value.
- **Fix:** Unpacking notes every class, function, inner code object and module of the stage, and the stage and its ports. A state
  refers to them by name (`stages/code.py`, `stages/saving.py`). That covers lambdas and bound methods, which the write-up did not
  name. States of the first format are still read, and their classes are looked up too.
- **Test:** `tests/bugs/clients/mend_keeps_old_python_code.py`; `python/tests/test_states.py`, with a state that df82f81 saved.
- **What failed, and what is left:** A name that is gone fails the mended job when it is restored, and is not refused by `--mend`
  itself. Functions in a state of the first format keep their old code.
