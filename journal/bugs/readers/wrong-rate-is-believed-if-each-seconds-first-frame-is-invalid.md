# A wrong rate is believed if each second's first frame is invalid

- **Found by:** A tester (a model), while reading the new check of a given rate.
- **How it showed:** A file of ten seconds, none of which went past frame 39, was played at 80 frames a second. Its frames lay at wrong times, and half of the output was gaps. A file of two seconds that lacks one first frame passes too. 354aa458 refuses both.
- **Promise:** VDIF that "contradicts the given rate" is refused (docs/recordings.md).
- **Cause:** `objection` (crates/recordings/src/vdif/rate.rs) counts only the seconds that begin with a valid frame 0, and has none to make without one, however many seconds end at the same number.
- **Test:** `tests/bugs/readers/wrong_rate_is_believed_if_each_seconds_first_frame_is_invalid.py`.
- **Fix:** A missing first frame excuses only a file's one turn of a second. Such a file has the bytes of a dropout.
- **Cost** (by reading, not timed): Nothing in speed or formats. A sound file that lacks the end of each of several seconds is refused.
