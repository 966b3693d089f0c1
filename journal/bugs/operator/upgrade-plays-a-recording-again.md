# The upgrade's remedy played a recording again from its start

- **Found by:** A tester (a model).
- **How it showed:** A job of d23b0ef paused on `recording`'s new version. After the advised `--mend --afresh`, its sink had the blocks 0, 1, 0, 1, 2, 3.
- **Cause:** A source's first state is its beginning, and the advice was given for every kind.
- **Fix:** The mend is refused for a built-in source whose version has changed, once the job has a checkpoint.
- **Test:** `operator/upgrade_steps_play_a_recording_again_from_its_start`.
- **What is left:** Such a job does not go on. The old state has a cursor of a reader that has been replaced, and no conversion was tried.
