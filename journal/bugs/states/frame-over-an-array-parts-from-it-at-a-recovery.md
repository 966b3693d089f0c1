# A frame over an array parts from it at a recovery

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** A state had an array, a frame over it with `copy=False`, and at the checkpoint a column of the frame, which the next firing dropped before it wrote. After a kill, writes to the frame no longer reached the array: the sink had 100 five more times, not 101 to 105. If a trial falls on such a firing, the job fails as unrepeatable. 36bdd967 runs it rightly.
- **Promise:** Views still share memory, and pandas' frames behave as before (docs/python-stages.md).
- **Cause:** `repairs._copy_on_write` gives a lent block a sharer that never goes away, so its next write always copies.
- **Fix:** The restored blocks are joined by one `BlockValuesRefs`, as they were. Only a sharer that is outside the pickle, or is an `Index`, lasts.
- **Tests:** `tests/bugs/states/frame_over_an_array_parts_from_it_at_a_recovery.py`, and `test_a_frame_writes_to_its_array_once_its_parts_are_gone`.
- **Open:** The bug remains if the part that is dropped is an `Index` made of a column: `test_a_frame_writes_to_its_array_once_an_index_of_its_column_is_gone`, expected to fail. Joining those was not tried: pickling a `Series` makes passing views of its index, which could take the place of a true sharer.
