# `--disk` wrote over a user's file named `store`

- **Found by:** A tester (a model).
- **How it showed:** A directory with only that file passed for empty.
- **Cause:** `store` and `disk.new` were taken for a worker's by their names.
- **Fix:** With no label beside them, they must be plain files with what a worker writes.
- **Test:** `a_file_is_not_a_workers_for_its_name_alone`; `leads/disk_writes_over_a_file_named_store`.
- **Cost:** None.
