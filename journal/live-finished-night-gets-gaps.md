# A finished night got gap events after its workers were restarted (open)

- **Found by:** The project's own tests.
- **How it showed:** The control of `live/upgrade_gives_a_finished_night_new_gaps` failed once on a busy machine, though it waits 15 s before the restart.
- **Cause:** By reading: holders learn that a job has finished by looking now and then. With three of them, each rests for up to 24 s, so about one night in 300 is still unnoticed after 15 s.
- **Fix:** None yet. Less varied rests were written and taken out, since a large cluster would then not look at all for long after its start. The log forgets how far a finished job had read, so later gaps cannot be told from its own.
- **Test:** `tests/bugs/live/finished_night_gets_gaps_if_its_workers_stop_at_once.py`, which is expected to fail.
