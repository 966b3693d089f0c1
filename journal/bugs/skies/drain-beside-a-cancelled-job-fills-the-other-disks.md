# A drain beside a cancelled job fills the other disks

**Found by** a tester (a model).

**How it showed.** A cancelled job kept one second of an antenna. The antenna was mapped to new workers, and two former listeners were drained. A night that then had to wait for 16 s lost its last 7 s, on disks that hold 24 s for jobs.
They were "full of samples that jobs keep". 354aa458 loses nothing.

**Promise.** Samples that no job keeps "stay until their room is needed" (`docs/live.md`).

**Cause.** Read. `hand_over` copies old blocks into the segments that also take the present ones. A segment's worth goes by all blocks from its oldest to its newest, so any claim in between keeps it whole, until `rm`.
Copying goes on until only two reserves are free. So on a large disk with enough to copy, later nights would have 6 GiB.

**Test.** `skies/drain_beside_a_cancelled_job_fills_the_other_disks`.

**Fix.** A segment knows which windows of 8 blocks it has entries of, and only a claim near one of those keeps it.

**Cost** (by reading, not timed). Memory for each segment's windows, which are looked through when a holder chooses what to overwrite.
