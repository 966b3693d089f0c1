# Behind a full disk, gaps were released more slowly than the sky came

- **How it showed:** Seed 73 of the holders' simulation never caught up. One holder's disk was full, no listener kept new samples, and the job read 4 to 6 blocks a second, of 10.
- **Cause:** The owner gives up a block only once a job waits for it. A reader tells of its wait after a second, and the owner then gave up one round of eight blocks.
- **Fix:** A wait counts for the next two windows as well.
- **Cost:** Up to 1.6 s more may become a gap when the job stops reading just then. That seed now catches up, but only just outruns the sky for minutes, since its records of gaps are larger than its blocks.
- **What else was tried:** Nothing. 80 fresh seeds with small disks passed both before and after, so the case is rare.

## Seed 1312

It failed at the same time. A wait for a destroyed listener ended by itself a second before the check's limit, and the check judged the block that the job had raced on to.
**My wrong guess** was that the check was at fault, and 57f6ed1e changed it. A review asked why the wait had ended, and that change is taken back.
The cause was [a listener's start that slipped back](holders-start-slips-back.md).
