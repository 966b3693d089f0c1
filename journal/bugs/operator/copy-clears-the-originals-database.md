# A worker on a backup cleared the original's database

- **Found by:** A tester (a model).
- **How it showed:** A backup was tried out without `--take-over`. Its Python sink dropped the original's table, or added test rows to it.
- **Cause:** Only `write_file` looked whether its job had come with a copy.
- **Fix:** The engine opens no user's sink of such a job until `--take-over`. The job waits, with that cause.
- **Test:** `operator/copy_of_a_store_clears_the_originals_database`.
- **Cost:** A user's sink that writes nothing outside waits too, since only opening it would tell. A stage or `command` with outputs still runs: those must have no side effects anyway.
