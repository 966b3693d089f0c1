# A lost frame changed the rate of a short file

**Found by** an independent tester (a model).

**How it showed.** A VDIF file of 1.6 s that lacked a second's last frame was counted at 2.496 MS/s, and the observation was refused.

**Cause.** The count was taken for a statement, though the reader can check a given rate against it.

**Fix.** A file whose rate differs is opened again with the given one, or with the highest of all the files'.

**Test.** `a_seconds_last_frame_changes_no_rate_and_no_frequency_is_assumed`, `tests/bugs/science/lost_frame_changes_the_rate.py`.
