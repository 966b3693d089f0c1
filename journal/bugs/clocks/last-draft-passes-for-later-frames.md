# A listener's last, partial draft was saved at a wrong time

- **Found by:** CI, in `antennas/new_disk_makes_a_stepped_clock_believed`. It then failed 3 of 25 runs on f9eac2f2, and 5 of 91 on later builds, side by side under load.
- **How it showed:** A listener with a new disk believed a stepped clock for a second, until it was told better. In some runs the 1 to 9 frames of its last block were saved 0.2 s from their time, as good data.
- **Cause:** A refusal does not count against a draft that was made after it, and 0.6 s after those frames were refused, since that may have other frames. A draft was dated by when it was made, and one with gaps is made only once they are overdue. A trace of a failing run had the draft 103 µs old, the other listener's last refusal 166 µs old, and the block six behind that.
- **A wrong guess:** That it came with the writing of undated frames, which had just landed. The builds before that fail too.
- **Fix:** A version is dated by when it was first saved as undecided, which is about 0.13 s after its block began.
- **Test:** `a_draft_is_as_old_as_its_frames_however_long_it_waited`, of the dating alone. The script, unchanged, said RIGHT in 40 runs of 40, and in 20 of 20 with a lateness of 1 s, where it had failed 2 of 20.
- **Cost:** None.
- **Tried by a tester:** Its own script showed the bug in 9 of 11 runs before the fix, and in none of 23 after. By reading, frames that were held back for over 0.4 s now make their antenna seem silent in the vote on a machine's date, where it seemed behind.
