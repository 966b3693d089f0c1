# A small offset made a false line

**Found by** an independent tester (a model).

**How it showed.** 8-bit VDIF from `baseband` correlated by 1.4 to 1.9% in the middle channel at 64 and 128 channels.

**Cause.** An offset was removed only if one block showed it at 40 variances. A smaller one adds up over blocks.

**Fix.** The block's mean is always removed from that channel, and from channel 0.

**Test.** `offsets_of_any_size_go_and_tones_stay`, `tests/bugs/science/half_step_offset_makes_a_false_line.py`. The NumPy model does the same.

**Cost.** The middle channel loses 1/1024 of its power. The seeded sky's bytes change there.
