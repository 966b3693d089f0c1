# `give-up` placed a gap in samples that the job had saved

- **Found by:** An independent tester (a model), once; then shown with a script.
- **How it showed:** A job had saved one antenna, and was behind with another. The event had a gap in all that was saved of the first.
- **Cause:** The event began where the job's slowest source needed samples, for every source.
- **Fix:** It begins at each source's own place in the checkpoint.
- **Test:** `tests/bugs/holders/give_up_places_a_gap_in_saved_samples.py`.
- **Nearby:** A job whose replay differed for this reason was told only that a process is not deterministic. The cause of a live job now names `give-up` too; no test covers that wording.

## After the checkpoint

- **How it showed:** The event still covered all that a replay would read as zeros, even if a light checkpoint or a running job never replayed it, or if the replay differed and so saved nothing.
- **Cause:** The event had to come before the zeros, when none of that could be known.
- **Fix:** For a source that has led to output, the job's log withholds every gap that is reported within the lost stretch. A reader that comes to it logs that before it hands the zeros on. The event is then part of the next commit by a sink that a lost source leads to, so no crash can part the two.
  `export --input` places it all. What lies between the two checkpoints that a job keeps is treated likewise; a fall back to the earlier one used to read zeros there with no event.
- **Test:** `give_up_places_a_gap_after_the_checkpoint.py` and, for the opposite mistake, `zeros_that_are_saved_after_a_give_up_have_events.py` in `tests/bugs/holders`. No test covers the fall back, or a job that runs on.
- **Wrong guess:** Withholding only what `give-up` itself reports left the last second, which the job had saved and the holders report as part of the outage.
- **Rejected:** Beginning where the saved output ends: a replay puts zeros into states before that, and is not always compared.
- **Cost:** `give-up` takes 2 s longer, so that every reader knows of it.
- **Left:** One stretch can be real in one sink and zeros in another, or in an export. It is then placed, and the event's cause says that earlier output stays. Sources that are given up together are placed together, once read.
  Ordinary gaps that had no event yet when their disks were lost are placed only with the stretch, so a job that fails there has just the event that names its first byte.
