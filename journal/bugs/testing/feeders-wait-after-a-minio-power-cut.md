# Two feeders acknowledged nothing for 70 s after a MinIO server lost its power

- **Found by:** CI, in `test_promises_hold[four_minio_on_disks]` on 176dc8a3. It had passed on 73a3b75b. It was not run again, and the check is unchanged.
- **How it showed:** `acknowledged_input_stays` broke, since `feedback` had 1,341,701 bytes of 2,048,002 acknowledged in all, and `recorded` 1,358,395. A MinIO server lost its power at about 30 s, for 7 s, and `feedback`'s last acknowledgement came just before. Both jobs had finished by 46 s with all their input, and every saved byte was right.
  The feeders were still waiting when they were killed at 102 s. One had begun after the server was back, and said "nothing is acknowledged until the journal can be written: the store does not answer".
- **Cause:** A process's first copy of the log is whole, and so is every 65th. `Copies::make` then deleted the earlier copies, and waited for that for up to 300 s. MinIO answers no delete of many keys while one of them is locked, as
  [a dead server leaves them](history-check-on-four-minios-traced.md). So one locked copy stopped every new feeder and command at once, and every running feeder within 64 acknowledgements.
  The record of the run is gone, so that is inferred for the run itself. A proxy gives both of its symptoms. On one real MinIO server, a delete of two keys had no answer in 15 s, and deleted neither, while a stalled download held the lock of one.
- **Fix:** The deletion is awaited for 5 s, and then goes on by itself. No confirmation rests on it: the new copy is durable before it begins.
- **Test:** `known/locked_copy_of_the_log_stops_acknowledgements` locks every mark and copy that exists, and then restores etcd to see that all that was acknowledged is there.
- **Cost:** While a copy is locked, each whole copy takes 5 s. A command that exits before its deletion ends leaves the earlier copies until the next whole one, and a restore meanwhile may ask for `--catch-up`.

What else an acknowledgement asks of the bucket, by reading:

| call | if its key is locked, or it hangs |
| --- | --- |
| the puts of the input, the mark and the log's copy | each is overtaken under another key |
| the look at the newest mark, after a put | it gives way to a newer mark, or to a listing after 5 s, or 40 s on a slow store |
| the look at the mark before, when making one | it gives way to a listing after 5 s |
| the deletion of older marks | it is awaited for 1 s, which each acknowledgement then takes |
| a listing of the marks | it takes no lock, and is made again after 10 s |
| `kahn-store.json`, at the start | the sealed copy stands in after 2 s, on a machine that has one |
