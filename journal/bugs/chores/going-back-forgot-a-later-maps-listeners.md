# After a store had gone back, a later map's listeners were not asked

- **Found by:** A tester (a model), as one case of [released samples that read as a gap](going-back-makes-gaps-of-released-samples.md).
- **How it showed:** An antenna was mapped to three other workers after a backup, and the store went back. A job for their seconds got zeros and a `lost` event, though three disks had the samples.
- **Cause:** The restored log did not know that those workers had ever listened, so the holders passed over that time without asking them.
- **Fix:** Every disk has a copy of the last map that its worker followed. After a restore, a worker adds that map's listeners to the log as former ones, dropped at the restore's date, before it takes any part as a holder (`Memo::reminder`). They are then asked and waited for as after any new map.
- **Rejected:** Asking every worker of the cluster. Holders begin before the leader knows who those are.
- **Tests:** `chores/going_back_makes_gaps_of_samples_that_other_listeners_hold`, which now demands every frame, and `a_forgotten_maps_listeners_count_as_dropped_at_the_restore`.
- **Cost:** The map's log has one more kind of record. If such a listener is silent, the time before the restore waits for it, or for `give-up`.
- **Left:** Read in the code, and not run: the listeners of maps between the backup's and the last are still not asked. Nor is one waited for whose address has refused connections for 4 s. What only they have is `lost`.
