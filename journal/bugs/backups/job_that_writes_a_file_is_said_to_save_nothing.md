# A job that writes a file is said to save nothing

- **Found by:** A tester (a model), while trying a fix; then shown with a script.
- **How it showed:** An unpaced job's only sink was a `write_file`. Its file grew steadily, but from 5 s on `status` called it `unchecked`, since it had "saved nothing".
- **Promise:** That verdict is for a job that has saved nothing for over 5 s (docs/watching.md).
- **Cause:** `Unsaved::note` (crates/core/src/leader/unsaved.rs) goes by the bytes that sinks have in the store, and a `write_file` has none. By reading, nor has a sink of your own.
- **Suggested fix:** Count the tokens that such sinks have read, or leave such jobs out.
- **Test:** `tests/bugs/backups/job_that_writes_a_file_is_said_to_save_nothing.py`.
- **Fix:** A crawl is judged by the tokens that reach sinks, and not by saved bytes.
- **Cost:** An unpaced job whose sinks seldom get a token is `unchecked` meanwhile.
