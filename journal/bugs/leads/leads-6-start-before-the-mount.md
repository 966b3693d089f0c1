# A start before the mount made another cluster

Found by an independent tester (a model).

**How it showed.** A worker labelled its disk for a new store under the mount point, and `submit` and `feed` put a job there.

**Cause.** An empty directory needs no set-up, and a bare mount point is one.

**Fix.** No store is made below a bare mount point of `/etc/fstab`, nor where this user has opened a store with an etcd log on a file system that is not mounted now. Workers wait. The units start after remote file systems.

**Test.** `a_bare_mount_point_is_known_from_the_table_or_from_earlier_use`, and `tests/bugs/leads/worker_before_the_mount_makes_another_cluster.py`.

**Cost.** A small note in the user's home.

**A first start, before a mount that is in no table,** cannot be told from a new store, which the contract says needs no set-up. The lasting harm was the disk's label, for which the worker refused the real store ever after.
A worker whose store is mounted over now takes the label off if the disk holds nothing (`leads/disk_stays_with_a_store_beneath_the_mount.py`).
The store beneath was a trap too: at the next boot, it took jobs that the mount then hid. The note in the user's home now names the real cluster, and a worker that is mounted over makes one too.
No other store at that path is opened while the mount is missing, until `kahn init` asks for it (`leads/store_beneath_the_mount_takes_a_job.py`).

The empty store itself stays (`leads/first_worker_before_the_mount_makes_another_cluster.py`, expected to fail), and no fix is possible. Before that first mount, the directory, the mount tables and the user's home
are just what they are for a new store, on which a worker must come up with no set-up. `leads/disk_stays_with_a_store_beneath_the_mount.py` begins in that very state, and waits for the worker.
Having workers wait for a client to make the store was weighed and dropped: a `submit` before the mount does the same, and scripts that wait for a worker before their first command would hang.

A second reader (a model) agrees. Putting off the store's files until its first job would not do either: a worker is up only once it is in a log that others can read, and that log is the store.
