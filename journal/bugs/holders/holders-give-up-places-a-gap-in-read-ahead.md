# `give-up` placed a gap in samples that a running job had read ahead

- **Found by:** An independent tester (a model).
- **How it showed:** A job on a worker with no disk had no output yet. It later saved 1.4 s of real samples where the event had a gap.
- **Cause:** Gaps were withheld only for sources that had led to output.
- **Fix:** They are [withheld](holders-given-up-gap-in-saved-samples.md) for every source of a job whose run, or light checkpoint, is on none of the lost holders, and so may have outlived them.
- **Wrong guess:** Withholding for every job that runs. One that began again after the loss has read nothing ahead, and `give_up_places_a_gap_in_saved_samples` requires its event at once.
- **Test:** `holders/give_up_places_a_gap_in_what_a_running_job_holds`.
- **Left:** By reading, a run that shares a worker with the lost holders may still have read ahead: if that worker restarted before the other disks were lost, or lost its disk while it ran. That was not tried.
