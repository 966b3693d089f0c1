# One job's restore waited behind another's

- **Found by:** The simulator, in two of 60,000 seeds, as "the job does not get going".
- **How it showed:** On a worker that may stage only one byte, one job read hundreds of tiny pieces in turn, and a second job got none for over 4 s. Its `stall` said that the worker was still restoring.
- **Cause:** A worker offered its staging room to its runs in the order of their ids, so the first took it each time.
- **Fix:** It starts after the run that last took any.
- **Test:** The drill `a_restore_does_not_wait_for_the_whole_of_another`.
