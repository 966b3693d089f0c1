# A cancelled job could not be mended

Found by an independent tester (a model); K77.

- **How it showed:** `submit --mend` exited 2, though the Slurm script keeps its workers up for just that.
- **Cause:** A cancelled job has an ordinary checkpoint, behind its saved output. So has a failed one whose last run was too short.
- **Fix:** If workers are up, the mend resumes the job and asks it to stand still, in one change. The log remembers that it was cancelled, so it is again if the mend is refused or killed.
- **Test:** `tests/bugs/leads/cancelled_job_cannot_be_mended.py`.
- **Cost:** The old network saves a moment's more output, before the seam.
