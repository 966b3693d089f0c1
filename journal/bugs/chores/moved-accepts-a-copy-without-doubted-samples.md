# `init --moved` accepts a copy that lacks doubted samples

- **Found by:** A tester (a model), by moving a store once for each of its files, with that file left out.
- **How it showed:** A copy lacked a night's folder `doubted`, and `init --moved` exited 0. Once the original is deleted, those samples are gone, and `export --input` does not say so. A copy that lacked a job's `graph` was taken too, and that job's next mend exited 1.
- **Promise:** `init --moved` "refuses an old or partial copy" (docs/backups.md), and doubted frames "stay in the job's store until `rm`" (CHANGELOG.md).
- **Cause:** `Client::check_job` (crates/client/src/adoption.rs) leaves out `submission.graph`, and no log names doubted samples. By reading, it also leaves out a job's `accepted` samples.
- **Suggested fix:** Check the graph and the accepted samples. Have listeners note in the array's log how many doubted objects a job has, or compare with the original if that is in sight.
- **Test:** `tests/bugs/chores/moved_accepts_a_copy_without_doubted_samples.py`.

Open.
