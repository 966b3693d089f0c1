# A worker without `--allow-programs` read files through `recording`

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** 2.6 MB of a worker's file reached the store.
- **Cause:** The kind had no `Environment`.
- **Fix:** It has one. No other built-in kind has a parameter that is a path.
- **Test:** `tests/bugs/guards/worker_without_allow_programs_reads_recordings.py`.
