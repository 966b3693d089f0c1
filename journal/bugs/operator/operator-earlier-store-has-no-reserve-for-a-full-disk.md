# A directory store of an earlier release has no reserve for a full disk until its log is first compacted

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** The disk filled before that, and `cancel` and `rm` failed.
- **Cause:** The reserve is made when a store is, at a compaction, and after `rm` or `--free`, but not when a worker opens it.
- **Fix:** Every process that opens the store to write makes what is missing of it, if there is room.
- **Test:** `tests/bugs/operator/earlier_store_has_no_reserve_for_a_full_disk.py`.
