# Jobs that restart together no longer fit

- **Found by:** A tester (a model).
- **How it showed:** Fourteen jobs of 1,023 processes and channels ran on two workers of 256 MiB. Both workers were killed and started again. Six jobs stayed paused with "it does not fit beside the other jobs". Before b6a63ae6 all went on.
- **Promise:** A job saves again within 15 s of a repair.
- **Cause:** A plan spends up to an eighth of a worker's free memory on windows, which are reserved for the whole run. Large jobs are planned side by side, so each takes an eighth of the same memory, where in turn each took an eighth of what was left. `Attempt::still_fits` admits them until nothing is left, and a job with no choice of workers is not planned again for another's launch.
- **Suggested fix:** Let large launches take turns, or size the windows again when the plans are sent.
- **Test:** `tests/bugs/plans/jobs_that_restart_together_no_longer_fit.py`.
- **Fix:** Large jobs take turns to be launched.
- **Cost:** The restart of a large job waits while another is planned.
