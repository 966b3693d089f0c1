# A bug that struck two processes could never be mended

Found by an independent tester (a model).

- **How it showed:** The run before the failure failed at once, in the second copy.
- **Cause:** It stopped only one process.
- **Fix:** All copies of the failing stage have their firings tried from the same position on, or from the start if one fails sooner. A failure in another stage adds that, and the run is made again. A line of stages that edit in place also bypassed the trial.
- **Test:** `crates/kahn/tests/own_kinds/mending.rs`; `tests/bugs/changes/bug_in_two_processes_cannot_be_mended.py`.
