# The simulator misjudges two of its own faults

- **Found by:** The simulator, in seeds 6222993 and 6520970 of 1020fc00.
- **How it showed:** "A job is blamed for more faults than it had", and "a run is lost for nothing" for a simulated panic. The product was right in both.
- **Cause:** In the first, three workers really died under the job. The simulated user had killed one to give another job more memory, and the check counts only traps. In the second, the trap doomed the next process to fire on a machine, and none did for 97 s. The check allows 20 s from the trap.
- **Fix:** None; the checks are as they were. They should count real deaths, and time a panic from when it happens.
- **Test:** The drills `a_restart_for_more_memory_counts_as_a_death` and `a_panic_is_timed_from_when_it_happens`, which are expected to fail.
