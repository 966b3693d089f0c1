# A mend reads waiting records with their fields swapped

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** Two Python stages passed records of `ra` and `dec`. A mend put the fields in the other order at both ends while eight records waited. It exited 0, and all eight were saved with the two swapped. With fields changed from `f8` to `i8`, they were saved as 4.6e18.
- **Promise:** A mend is refused if waiting tokens become "of another type" (docs/changes.md).
- **Cause:** A mend compares channels' `element` and size. `_element` (python/src/kahn/stages/ports.py) gives `u8` for every structured type, and also for `complex128`, `bool`, times and big-endian numbers. Shapes are not recorded at all.
- **Fix:** A Python output has a checksum of its type, which [a mend compares](../endings/mend-misreads-waiting-tokens-of-another-layout.md). Any port may still read it.
- **Cost:** Renaming a field is refused too, while such tokens wait.
- **Test:** `tests/bugs/feeds/mend_reads_waiting_records_with_their_fields_swapped.py`.
