# `export --free` cut the only copy after a restore

Found by an independent tester (a model).

**How it showed.** After the store was put back from a backup, the next `export --free` cut each file back to what the backup had freed, and exited 0. A second tester found the same (changes 4).

**Cause.** It took whatever lay beyond the log's freed offset for the remains of an interrupted export.

**Fix.** No file is shortened. The label records each sink's length and CRC once its file is synced, before anything is freed. An export goes on from there, and frees nothing unless that CRC, carried over the new bytes, is the log's. Under an earlier label, what the file holds is compared with the store. A file that is longer than the sink is refused.

**Test.** `a_restored_store_adds_to_an_archive_only_what_follows_it`, with both kinds of label; `what_a_power_cut_left_unsynced_is_written_again`.

**Cost and limits.** One more sync of the label, and a CRC of what is exported. If a power cut spoils the very first export to a directory, it is refused; nothing has been freed then.

## A refused export left another history in the files

Found by an independent tester (a model), after that fix, and missed by [the audit](../../decisions/deletions.md).

The CRC was compared only once the new bytes had been added, and then only the first file that differed was cut back. It is now compared with each sink's first segment, before
anything is added, so no file is ever cut. The test is `tests/bugs/operator/refused_freeing_export_splices_the_archive.py`.
