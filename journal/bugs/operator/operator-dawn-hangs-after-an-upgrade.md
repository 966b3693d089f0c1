# `dawn` hung on a night that was unfinished at an upgrade

- **Found by:** An independent tester (a model).
- **How it showed:** It waited for ever, and wrote nothing.
- **Cause:** `stop` waits while there is a leader, and no worker could run the job's old kinds.
- **Fix:** `stop` records the request and returns, with the cause, if the job is not running and has an earlier version of one of this build's kinds.
- **Test:** `tests/bugs/operator/dawn_hangs_on_a_night_from_before_the_upgrade.py`.
