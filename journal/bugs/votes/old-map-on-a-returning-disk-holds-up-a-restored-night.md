# An old map on a returning disk holds up a restored night

- **Found by:** A model, reading 5ca8c3d0, which brought it in.
- **How it showed:** A worker was down while its antenna was mapped to others. Another old listener was silent or dead. After the store had gone back to a later backup, the first worker was started with the rest. The night was paused for the other old listener until `give-up`. The build before went on by itself.
- **The promise:** A job goes on by itself within 15 s of a repair. It waits only for a listener that may have heard a frame.
- **Cause:** `Memo::reminder` takes the map on a disk for one that the log has forgotten, though it may be older than the log's. `Array::recalling` then moves the dates at which its listeners were dropped forward to the restore. A silent one is then expected for all time before that. A dead one that an epoch names as absent counts as a listener again (`listeners_of`), and is awaited for the restore's outage.
- **Suggested fix:** Keep the map's date in the memo, and remind only of a map that is later than the restored log's.
- **Open:** That needs another format of the memo, and was not built. The change stays, since this is a wait that `give-up` ends, and the bug before it lost samples.
- **Test:** `votes/old_map_on_a_returning_disk_holds_up_a_restored_night`, also with `--killed`.
