# `give-up` placed a gap in samples that the job had saved

- **Found by:** An independent tester (a model), once; then shown with a script.
- **How it showed:** A job had saved one antenna, and was behind with another. The event had a gap in all that was saved of the first.
- **Cause:** The event began where the job's slowest source needed samples, for every source.
- **Fix:** It begins at each source's own place in the checkpoint.
- **Test:** `tests/bugs/holders/give_up_places_a_gap_in_saved_samples.py`.
- **What stays:** After the checkpoint the event covers all that a replay would read as zeros, even if a light checkpoint or a running job never replays it. The event must come before the zeros, so that cannot be known.
  Nor would it do to begin where the saved output ends: a replay puts zeros into states before that, and is not always compared, so those would have no event. The event's cause says that earlier output stays as it is.
  `tests/bugs/holders/give_up_places_a_gap_after_the_checkpoint.py` is expected to fail.
- **Nearby:** A job whose replay differed for this reason was told only that a process is not deterministic. The cause of a live job now names `give-up` too; no test covers that wording.
