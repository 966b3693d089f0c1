# A checkpoint that fitted two workers did not fit those and a third

- **Found by:** The simulator, in seed 6312385 of 1020fc00.
- **How it showed:** After a disk's fault, a job stayed paused: "it does not fit on the 3 workers that are left".
- **Cause:** The writer held part of the backlog, in two thirds of its worker's memory, and only a reader's part is restored onto a disk. The checkpoint was committed since it fitted its run's layout. A newcomer made the next run be placed anew, by estimates that found no layout.
- **Fix:** If that fails, the last run's layout is tried.
- **Test:** The drill `a_checkpoint_is_restored_where_it_was_taken_if_it_fits_nowhere_else`.
