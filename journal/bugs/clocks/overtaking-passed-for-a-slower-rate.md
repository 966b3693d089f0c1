# Frames that overtook others passed for a lower sample rate

Found by a tester (a model). Where each second's first frame overtook a few others, a sound antenna was a gap all night. The fix for [a slower antenna](slower-antenna.md) had brought this.

**Cause.** A second was judged as the next one's first frame came, so the frames that this had overtaken counted as lacking.

**Fix.** They still count for their own second, and its verdict follows them (`packets/shortfalls.rs`).

**Tests.** `frames_that_the_next_second_has_overtaken_count_for_their_own`, and `inputs/overtaking_frames_pass_for_another_sample_rate`. It costs nothing.
