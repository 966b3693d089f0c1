# Running processes saved into older objects

- **Found by:** An independent tester (a model).
- **How it showed:** MinIO was restarted on an older copy of its drive. New commands refused it, but workers and a feeder went on. With the newest drive back, acknowledged input and saved output were gone, and nothing said so.
- **Cause:** The log must go on while the objects are out of reach, so appends ignore that error, and puts never looked.
- **Fix:** A put fails while the last look found older objects, and so does a delete. A put waits for a new look if the server may have restarted: one has failed, or a new connection followed a pause.
- **Test:** `tests/bugs/operator/older_objects_take_saves_for_two_minutes.py`.
- **Cost:** A listing and a read of etcd after such a sign, for which puts wait up to 3 s, and one every 10 s in each process that puts.
- **Behind a proxy,** a swap broke no connection and failed no put, so only the routine look saw it (`operator/older_objects_behind_a_proxy_take_saves.py`). Stopping appends was weighed and dropped: a bucket that restarts looks older too, and the leader could no longer log why its jobs wait.
  The signs and the routine look are gone. Every put is followed by a read of the newest mark, and begins with one if there has been none for 0.5 s. Only a miss leads to a listing.
  A swap in the midst of a mark's own step gave the older objects that mark, and they then passed for good. The mark before must now be there too.
- **Cost of that:** One or two reads of an empty object for each put, of which the put waits for one, and a read of etcd every 2 s. A swap there and back within half a second and one put is not seen.
- **While etcd was slow,** the fault came back. A model saw it when the script ran on an overloaded machine. A put that had missed the mark waited 3 s for a full look, which needs etcd, and then passed if none had ended. So "nobody answered" was taken for "all is well".
  Now a put counts only once the newest mark that the process knows of, or a later one, has been seen. With etcd paused, `operator/older_objects_take_a_save_while_etcd_is_silent` lost acknowledged input before that.
  A first fix let the listing alone vouch, which took a stray mark for the newest; the proxy's script showed that on a busy machine. The full look is made too.
  **Open:** it still loses one object of output in about one run of six, so it is expected to fail. Three more fixes were tried, and taken out again, since each still failed 8 to 29% of runs:
  stopping all puts once a listing lacks the mark; letting a later mark count only with no earlier one beside it; and giving the listing 3 s after a miss.
  The lost object is the first that the worker puts to the older drive. The guess that is left is that the read of the mark hangs there, and is answered by the newest. A bound on that read would fail every put on a slow store.
  **Cost:** puts fail, and are tried again, while the store answers neither reads nor listings. With 3 s added to every S3 call of one process, the longest pause in saving went from 10 to 18 s to 21 to 30 s, in single runs.

Expected to fail, for what is left: `operator/bucket_swapped_for_one_put_loses_an_object`.
