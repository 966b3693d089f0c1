# A restore made a strided array contiguous

- **Found by:** An independent tester (a model).
- **How it showed:** NumPy then added in another order, so 182 of 400 values differed after a kill, and the trials failed a deterministic stage.
- **Cause:** An array that shared no memory was saved without its gaps or its strides' signs.
- **Fix:** Signs, zeros and the presence of each gap are kept. Gaps are narrowed, so that a column of a large table takes little memory.
- **Test:** `tests/bugs/clients/restore_changes_the_strides_of_a_state.py`, and `test_a_restored_view_adds_up_as_before`.
- **Cost:** Such an array takes up to about twice its bytes in memory. A stage with one among its attributes is packed differently than before.
