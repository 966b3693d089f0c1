# `init --moved` accepts a copy that lacks doubted samples

- **Found by:** A tester (a model), by moving a store once for each of its files, with that file left out.
- **How it showed:** A copy lacked a night's folder `doubted`, and `init --moved` exited 0. Once the original is deleted, those samples are gone, and `export --input` does not say so. A copy that lacked a job's `graph` was taken too, and that job's next mend exited 1.
- **Promise:** `init --moved` "refuses an old or partial copy" (docs/backups.md), and doubted frames "stay in the job's store until `rm`" (CHANGELOG.md).
- **Cause:** `Client::check_job` (crates/client/src/adoption.rs) leaves out `submission.graph`, and no log names doubted samples. By reading, it also leaves out a job's `accepted` samples.
- **Test:** `tests/bugs/chores/moved_accepts_a_copy_without_doubted_samples.py`.
- **Fix:** The check covers the graph and the accepted samples. Doubted samples are compared with the original's, if that is a directory in sight or is on the same S3 servers. The script shows the graph and the doubted samples; nothing tests the accepted ones.
- **Cost:** One listing of the original for each live job.
- **Left:** With the original out of reach, missing doubted samples go unnoticed. Naming each in a log would add a record for every second of every doubted antenna.
  Runs of seconds would be small, but listeners that heard different frames store several objects for one second, so a loss could still hide. Neither was built.
  `chores/moved_misses_doubted_samples_once_the_original_is_gone` shows it. It kills the listeners as soon as the first object appears, so it would race any record that follows the put. A record before the put would make a whole copy look partial after such a kill.
