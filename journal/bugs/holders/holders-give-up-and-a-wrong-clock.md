# `give-up` made a gap of a wrong clock's day

Found by an independent tester (a model). A job was paused by antennas a day ahead. After `kahn give-up`, a later night with right clocks had no frames.

**Cause.** The command turned every doubt into one about absent listeners, also a stretch that was still to come. That was then sealed as a silence.

**Fix.** It leaves such a stretch in doubt.

**Test.** `tests/bugs/holders/give_up_makes_a_wrong_clocks_day_a_gap.py`.

Its message said that the job goes on. It now names the station whose clock the job still waits for.
