# One job's restore waits behind another's (open)

- **Found by:** The simulator, in two of 60,000 seeds, as "the job does not get going".
- **How it showed:** On a worker that may stage only one byte, one job read hundreds of tiny pieces in turn, and a second job got none for over 4 s. Its `stall` said that the worker was still restoring.
- **Cause:** By the traces only: a worker gives its staging room to the same run each time, so restores don't take turns.
- **Fix:** None has been tried. The runs of a worker should fetch in rotation.
- **Test:** The drill `a_restore_does_not_wait_for_the_whole_of_another`, which is expected to fail.
