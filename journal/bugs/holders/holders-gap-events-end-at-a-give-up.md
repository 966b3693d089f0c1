# After `give-up`, an antenna's later gaps had no events

- **Found by:** An independent tester (a model).
- **How it showed:** Three disks were lost and given up. No gap was logged for two minutes, and then the outage and a later silence were passed over as unknown.
- **Cause:** The logging stuck at lost blocks before the job's checkpoint, and its way out skipped to the present.
- **Fix:** It skips only to the next epoch, whose holders may know, and does so at once if disks have been given up and every keeper answers.
- **Test:** `tests/bugs/holders/gap_events_end_at_a_give_up.py`.
