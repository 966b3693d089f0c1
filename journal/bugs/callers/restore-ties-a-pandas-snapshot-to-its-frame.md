# A restore ties a pandas snapshot to its frame

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** A stage kept `frame["hits"]` from its last report, and went on counting in the frame. After a kill the next report said 0 hits, and not 50. The job finished.
- **Promise:** Every sink saves exactly what the network gives, whatever fails (docs/promises.md).
- **Cause:** In pandas 3 a column, slice or renamed copy shares its frame's memory until either is written, and weak references (`BlockValuesRefs`) say so. `Arrays` (python/src/kahn/stages/arrays.py) restores the shared memory, but pandas pickles no references. So a write goes through to both. A plain pickle would be right. The same holds for a stage's attributes, in `shipping._Packer`.
- **Fix:** A block that was shared when it was saved or sent is restored with its sharers, so pandas copies it at a write while one is left (`stages/repairs.py`).
- **Tests:** `tests/bugs/callers/restore_ties_a_pandas_snapshot_to_its_frame.py`, and `test_pandas_goes_on_copying_at_a_write`.
- **Cost:** It rests on pandas' `refs`, which is not public.
