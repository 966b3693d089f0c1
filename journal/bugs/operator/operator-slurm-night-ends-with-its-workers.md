# The Slurm script ended the night when its workers ended

Found by an independent tester (a model).

- **How it showed:** After `scancel JOB.0` it ran `dawn`, which recorded a stop, so the same `sbatch` finished the night at once.
- **Cause:** It went on to dawn whichever of its two children had ended.
- **Fix:** It exits 1 if the job has not ended and the time limit is not near.
- **Test:** `tests/bugs/operator/slurm_night_is_stopped_when_its_workers_end.py`.
