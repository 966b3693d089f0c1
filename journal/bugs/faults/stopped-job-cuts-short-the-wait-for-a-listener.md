# A stopped job cuts short the wait for a listener

Found by a tester (a model). 36bdd967, where no samples give way, loses these frames too.

**How it showed.** A cancelled job's later samples had filled two thirds of the disks. A listener of a running night was paused for 9 to 13 s, and alone heard 2 s of frames.
It was given up, "since waiting would soon fill the disks", and the night had zeros there. The stopped job's samples gave way at about the same time, or later.
That happened in 3 runs of 10, and in most runs if the spare that sees to stopped jobs was paused too.

**Promise.** A stopped job's later samples give way before a running job loses one.

**Cause.** `give_up_if_due` and `review_halts` both act when the leeway's `spare` is 0, so they race. `can_wait` counts the samples that could give way as kept.

**Test.** `faults/stopped_job_cuts_short_the_wait_for_a_listener`.
