# A bad frame number and two losses made zeros of all frames between

**Found by** a tester (a model) who was asked to break the survey of wrong clocks, which had caused it. No release has it.

**How it showed.** One frame had a wrong number, the next was lost, and one more was lost 1,000 frames later. 998 good frames were zeros.

**Cause.** A step back was paired by size before distance, so the far loss passed for the other end of a wrong clock.

**Fix.** A step forward within four frames, and at most four frames too large, counts as a perfect fit. A slow clock whose very first frames are followed by such a loss has the same bytes, but one burst of damage is the likelier.

**Test.** `science/one_bad_number_and_two_losses_drop_all_between`.

**What failed.** Accepting a neighbour of any size. Two wrong clocks that end a frame apart were then paired with each other.
