# A finished night got gap events after its workers were restarted

- **Found by:** The project's own tests.
- **How it showed:** The control of `live/upgrade_gives_a_finished_night_new_gaps` failed once on a busy machine, though it waits 15 s before the restart.
- **Cause:** Holders learn that a job has finished by looking now and then. With three of them, each rests for up to 24 s, so about one night in 300 was still unnoticed after 15 s. The log forgot how far a finished job had read, so later gaps could not be told from its own.
- **Fix:** The log keeps how far the job's live sources had read at its end. Whoever is about to log a gap asks the log first, and logs none beyond that. That covers a night of stated length that ends early, too. Alarms, stalls and `give-up` leave a finished job alone.
  Earlier releases logged the same positions, so this also holds for a job that finished just before an upgrade.
- **Test:** `tests/bugs/live/finished_night_gets_gaps_if_its_workers_stop_at_once.py`, and `finished_night_gets_gaps_at_an_upgrade.py`. They are apart since a shallow clone excuses any failure of a script that needs an earlier release.
- **Tried:** Less varied rests, since taken out: a large cluster would then not look at all for long after its start. The date of the job's end was rejected as the bound, since a wrong date would hide real gaps.
- **Cost:** One more read of the log for each turn that finds gaps.
- **Left:** The position is unknown if a shard hangs through the job's [last survey](../known/K66-finished-job-keeps-used-input.md), or if an earlier release has taken a snapshot of the log since the end. Gaps are then logged until a holder notices, as before.
