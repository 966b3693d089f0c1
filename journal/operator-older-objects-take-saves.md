# Running processes saved into older objects

- **Found by:** An independent tester (a model).
- **How it showed:** MinIO was restarted on an older copy of its drive. New commands refused it, but workers and a feeder went on. With the newest drive back, acknowledged input and saved output were gone, and nothing said so.
- **Cause:** The log must go on while the objects are out of reach, so appends ignore that error, and puts never looked.
- **Fix:** A put fails while the last look found older objects, and so does a delete. A put waits for a new look if the server may have restarted: one has failed, or a new connection followed a pause.
- **Test:** `tests/bugs/operator/older_objects_take_saves_for_two_minutes.py`.
- **Cost:** A listing and a read of etcd after such a sign, for which puts wait up to 3 s, and one every 10 s in each process that puts.
- **What is left:** A swap that breaks no connection and fails no put, as behind a proxy or within a directory, is seen only by that routine look or the next mark (`operator/older_objects_behind_a_proxy_take_saves.py`, expected to fail). A look after every put would double the store's calls. Stopping appends was weighed and dropped: a bucket that restarts looks older too, and the leader could no longer log why its jobs wait.
