# Room made on a full disk goes to output that cannot be saved

- **Found by:** A new tester (a model), who was given the fixes to the store to break.
- **How it showed:** Of 200 MiB that was freed, 0 to 9 MiB became saved output, and the job stayed paused until its worker was
  restarted.
- **Cause:** Read, and not proved: while the oldest put backs off, any number of later ones are stored, and none can be logged
  before it.
- **Fix:** None yet.
- **Test:** `tests/bugs/operator/room_on_a_full_disk_goes_to_unsaved_output.py`, which is expected to fail.
