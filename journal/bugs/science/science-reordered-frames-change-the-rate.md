# Reordered frames lowered a counted rate

**Found by** an independent tester (a model).

**How it showed.** A VDIF file stated no rate, and each frame was within four places of its own. 624 frames a second were counted for 625, so 2,376 of 3,000 frames were lost or played early. The true `sample_rate` could be refused.

**Cause.** A frame's number was believed only straight after the one before it.

**Fix.** It is also believed if the one before it is within about 256 frames, on either side. Against two orderly ends of a second, that must happen in two seconds, since one such number may be damaged.

**Test.** `reordered_frames_do_not_change_a_counted_rate`, `science/reordered_frames_change_the_rate`.

**Cost.** A few look-ups in a small set for each frame of the first three seconds, when a file that states no rate is opened.
