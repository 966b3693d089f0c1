# A half-filled buffer beside scratch space fails a stage

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** A sound stage had a scratch array on `self`, and a buffer from `np.empty` in its state. It failed at the firing after a checkpoint: "its firings change `self.scratch`, which a recovery would lose". 36bdd967 runs it.
- **Promise:** An array may be scratch space (docs/python-stages.md). The changelog says that a stage fails only if the array matters.
- **Cause:** `Hosted._makes_a_difference` (python/src/kahn/stages/host.py) compares the states of two trial firings byte by byte, and blames the scratch array for what `np.empty` had left in them.
- **Fix:** Both trials run with an allocator that gives NumPy zeroed memory (`stages/blank.py`).
- **Tests:** `tests/bugs/callers/half_filled_buffer_beside_scratch_space_fails_a_stage.py`, and `test_what_a_firing_leaves_unwritten_in_its_state_is_not_blamed_on_scratch_space`.
- **What lost** (by reasoning): Replacing `np.empty` misses a stage that has imported it by name. Two clean trials can agree on their garbage.
- **Cost:** A call of Python for each array of those two firings.
- **Left** (by reading): An array that Numba or a C library allocates is not zeroed.
