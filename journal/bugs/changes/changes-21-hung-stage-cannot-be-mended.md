# A stage that hung could never be mended

Found by an independent tester (a model).

- **How it showed:** The mend waited 60 s, and gave a false reason.
- **Cause:** A process in the middle of a firing cannot be saved, and only a failure got a run that stops it in time.
- **Fix:** While a mend waits, the leader asks for firings that have lasted 4 s, and begins a run that stops before them. A process that hangs inside its shard is first made to fire outside it, to learn where. My first try relied on the worker's news of hung processes, which leaves long firings out.
- **Test:** `crates/kahn/tests/own_kinds/mending.rs`; `tests/bugs/changes/hung_stage_cannot_be_mended.py`.
- **Cost:** Each try leaves a stuck thread until the code returns. Copies that hang on one thread are found one run at a time.

The test's set-up timed out on a busy machine. When the hang holds up the last lines, it waits for the stall, and it knew only one of the two texts that a stall can have.
