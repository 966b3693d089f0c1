# A restore cut NumPy views from their base, and swapped bytes

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** Totals were `[1, 0]` with no fault, and big-endian columns came back swapped.
- **Cause:** NumPy pickles each view as a copy, and makes a strided big-endian array native.
- **Fix:** `stages/arrays.py` saves each overlapping array's place in its owner's memory, and others with raw bytes. The first
  save, the workers' trials and `Trial.check` compare the restored state with the saved one. Closures that share a variable had
  the same fault.
- **Test:** `tests/bugs/clients/restore_cuts_views_in_python_state.py`,
  `tests/bugs/clients/restore_swaps_bytes_in_python_state.py`, and nine layouts against plain Python in
  `python/tests/test_states.py`.
- **What failed, and what is left:** The first fix made new bugs, which have `regression-` files. A restored `set` could have
  [another order](clients-set-order.md). Each array now costs a call in Python at a save.
