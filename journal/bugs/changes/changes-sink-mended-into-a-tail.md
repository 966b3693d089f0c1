# A sink that was mended into a tail kept its earlier objects

Read from the code by an independent tester (a model).

- **How it showed:** The store kept 4.4 MB of a tail of 64 KiB, of which 78 kB could be read.
- **Cause:** A tail lists its own objects, and deletes those. A plain sink's are not listed, and other sinks share them.
- **Fix:** The mend is refused if the sink has saved anything. A tail under another name leaves the old output readable, and `export --free` can free it.
- **Test:** `tests/bugs/changes/sink_mended_into_a_tail_keeps_its_objects.py`.
- **What lost:** Deleting them would take a walk through the job's whole history, at a time that only the leader sees. Deleting them at the mend would take the last output, which a tail keeps.
