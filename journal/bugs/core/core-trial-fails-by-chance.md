# A trial that failed by chance held a failed job up for a minute

- **Found by:** The simulator, in about one seed of 300,000.
- **How it showed:** A process panicked, and in the run that takes a checkpoint before that, a copy of it panicked too, but only once. The live job stayed `paused`, with a stall that blamed a quiet source.
- **Cause:** The second panic struck a trial, so the process was stopped for good before a firing that the replay needed. The run could then only wait out its 60 s.
- **Fix:** If the replay is still going a second after a trial has failed, that firing is tried once more.
- **Test:** The drill `a_trial_that_fails_by_chance_does_not_hold_that_checkpoint_up`.
- **Cost:** A failing firing may run once more. A process that fails for good in a firing that it once passed still costs the 60 s.
