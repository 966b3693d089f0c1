# A slower thread is played at its neighbour's rate

- **Found by:** A tester (a model), while reading the new check of a given rate.
- **How it showed:** A sound file had threads of 40 and 20 frames a second. The slower was played at the rate of the faster, with its frames at wrong times and half of each second a gap. 354aa458 refuses that.
- **Promise:** VDIF that "contradicts the given rate" is refused (docs/recordings.md).
- **Cause:** `objection` (crates/recordings/src/vdif/rate.rs) now takes the highest number of all threads together, so one thread vouches for another over any number of seconds.
- **Test:** `tests/bugs/readers/slower_thread_is_played_at_its_neighbours_rate.py`.
- **Fix:** Threads vouch for each other only over one turn of a second.
- **Cost** (by reading, not timed): Nothing in speed or formats. A sound file in which one thread lacks the end of every second is refused.
