# `run` left half-written chapters in a directory store

- **Found by:** An independent tester (a model), in two stores of six.
- **How it showed:** An empty file `chapters/NAME#1`. No data was lost.
- **Cause:** The leader stores a job's last chapter once the job has stopped, which is just when `run` kills its workers. Only listed folders are swept, and nothing lists that one.
- **Fix:** `run` clears that folder of unfinished files once its workers are dead.
- **Test:** `tests/bugs/operator/run_leaves_half_written_chapters.py`. The race is rare, so it leaves such a file itself while the job runs.
