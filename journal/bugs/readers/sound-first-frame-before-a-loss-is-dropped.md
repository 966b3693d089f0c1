# A sound first frame before a loss is dropped

- **Found by:** A tester (a model), while comparing two builds on files with random losses.
- **How it showed:** A file had frame 9, and then 18 and on. Frame 9 was not played, and the stream began nine frames later. 354aa458 plays it. The same befalls a last frame, after a loss of 8, 16, 32 or more such frames.
- **Promise:** A lone first or last frame counts as damaged only if it is within the others, a second from them, "or just where a flipped bit would put it" (docs/recordings.md). No flipped bit makes 9 of 17.
- **Cause:** `is_loss` (crates/recordings/src/vdif/damaged.rs) asks whether the gap is a power of two, and not whether the claimed and the expected number differ in one bit.
- **Test:** `tests/bugs/readers/sound_first_frame_before_a_loss_is_dropped.py`.
- **Fix:** The claimed and the expected number must differ in one bit.
- **Cost** (by reading, not timed): Nothing in speed or formats. A lone first or last header with several damaged bits can pass for a frame beside a loss.
