# Room made on a full disk goes to output that cannot be saved

- **Found by:** A new tester (a model), who was given the fixes to the store to break.
- **How it showed:** Of 200 MiB that was freed, 0 to 9 MiB became saved output, and the job stayed paused until its worker was
  restarted.
- **Cause:** While the oldest put backed off, any number of later ones were stored, and none could be logged before it.
- **Fix:** While one of a run's puts has failed, the run makes no new one, and repeats only the oldest.
- **Test:** `tests/bugs/operator/room_on_a_full_disk_goes_to_unsaved_output.py`.
- **Cost:** After an outage, the few puts that failed go one after another.
