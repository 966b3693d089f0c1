# An input that was changed through a mapping was spliced in

- **Found by:** An independent tester (a model).
- **How it showed:** The job saved old and new records, with exit 0.
- **Cause:** An unchanged stamp was taken as proof, but a write to a page that is already dirty changes no time.
- **Fix:** The file is synced before it is summed, so the next write faults and stamps it.
- **Test:** `tests/bugs/clients/input_changed_through_a_memmap_is_spliced.py`.
- **What failed:** At first every piece that was checked again had a sync, which made a growing file 5 to 8 times slower. A new tester (a model) showed that with `tests/bugs/clients/growing_input_is_synced_at_each_read.py`. Now only a whole reading syncs.
- **What is left:** On tmpfs a sync cleans no page, so that was tried and fails: `tests/bugs/clients/input_on_tmpfs_changed_through_a_memmap_is_spliced.py` is expected to fail. It needs a checksum at each read.
