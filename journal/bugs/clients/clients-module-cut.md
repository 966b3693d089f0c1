# A stage's own module was cut from its functions

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A table that `open` loaded through `gains.load` was not seen as `gains.TABLE`. Views among a stage's
  attributes were cut from their base too.
- **Cause:** cloudpickle gives a module and its functions two copies of the globals.
- **Fix:** Unpacking binds the functions to the module's own dictionary, so the packed text is unchanged and stored jobs are put
  right too. Arrays are packed as in a state if any share memory, or are strided and big-endian.
- **Test:** `tests/bugs/clients/own_module_is_cut_from_its_functions.py`; the views in `python/tests/test_states.py`.
- **What failed, and what is left:** Code that is found only through `globals()` or `__subclasses__()` is still not sent. That is
  open.
