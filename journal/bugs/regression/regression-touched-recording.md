# After a `chmod`, every process read the whole recording for itself

- **Found by:** A new tester (a model), who was given the fix of K22 to break.
- **How it showed:** 32 processes read 33 GB of a file of 1 GiB.
- **Cause:** Each had a guard of its own.
- **Fix:** A worker keeps the sums of a file by its stamp, so it reads it once.
- **Test:** `tests/bugs/clients/touched_recording_is_read_whole_by_each_process.py`.
