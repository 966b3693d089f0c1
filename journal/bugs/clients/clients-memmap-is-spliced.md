# An input that was changed through a mapping was spliced in

- **Found by:** An independent tester (a model).
- **How it showed:** The job saved old and new records, with exit 0.
- **Cause:** An unchanged stamp was taken as proof, but a write to a page that is already dirty changes no time.
- **Fix:** The file is synced before it is summed, so the next write faults and stamps it.
- **Test:** `tests/bugs/clients/input_changed_through_a_memmap_is_spliced.py`.
- **What failed:** At first every piece that was checked again had a sync, which made a growing file 5 to 8 times slower. A new tester (a model) showed that with `tests/bugs/clients/growing_input_is_synced_at_each_read.py`. Now only a whole reading syncs.
- **On tmpfs** a sync cleans no page, so there the stamp counts for nothing. A process reads the file whole as it opens, keeps a checksum of each 64 KiB, and compares every read with those. A recording notes which bytes a firing has read.
  The tests are `tests/bugs/clients/input_on_tmpfs_changed_through_a_memmap_is_spliced.py` and `recording_on_tmpfs_changed_through_a_memmap_is_played.py`. The cost is that such a file is read three times.
  An overlay on a tmpfs does not say what is beneath it, and is taken for a disk.

Expected to fail, for what is left: `clients/input_on_an_overlay_over_tmpfs_is_changed_unnoticed`.
