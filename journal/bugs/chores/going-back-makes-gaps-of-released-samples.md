# After a store has gone back, released samples read as a gap

- **Found by:** A tester (a model), with backups of a store whose antennas went on sending.
- **How it showed:** A night saved its samples after a backup, and the store went back to that backup. A job for the same seconds then finished with only zeros, and a `gap` event: "no holder had packets for that time". `dump` said that no listener had heard them.
  That happened in two cases. In one the antenna had been mapped to other workers after the backup, and their three disks still had the samples. In the other the disks had gone round, where such a job is otherwise refused.
  A night that the backup itself has, and that was still to come then, finishes in the same way.
- **Promise:** A released block "never changes", and a gap is what "no listener hears" (docs/live.md). A job "whose start is gone is refused" (docs/promises.md).
- **Cause:** The restored log of the station lacks the later epochs. `Holder::change` (crates/journal/src/holder/change.rs) ends the backup's last epoch, asks only the backup's listeners for drafts, and passes over the rest as a gap.
  Nothing tells the holders that the log has gone back, and that this stretch may have been released.
- **Fix:** `init --restored` notes its date in the map's log, unless the log has caught up. Before a holder passes over a silence from before that date, it reports that as `lost`, as `give-up` does.
- **Rejected:** Leaving such a silence in doubt. Workers are stopped for a backup, so every night in one would wait for `give-up`. Taking the whole stretch for released would lose what the same disks still have.
- **Cost:** Time in which the workers were only down is `lost` too. After such a restore, each change of holders reads the station's log once more, and each silence from before it takes an epoch.
- **Then:** Samples that only listeners of a later map had were told of, but [not read](going-back-forgot-a-later-maps-listeners.md).
- **Tests:** `tests/bugs/chores/going_back_makes_gaps_of_samples_that_other_listeners_hold.py` and `going_back_calls_overwritten_samples_a_gap.py`.
