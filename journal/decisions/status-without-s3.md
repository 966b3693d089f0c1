# A status without S3

**Problem.** While S3 is away, the disks are what saves the night, and `kahn status` is what says how long they will. But it failed after 15 s, since etcd's address and the cluster's key are in the bucket.

Only the last option was built.

| option | verdict |
| --- | --- |
| Give clients etcd's address, and keep the key in etcd | Whoever can read etcd, or a backup of it, could act as a worker. And it is one more setting to get wrong |
| Keep only the address on the client, and have holders log the time left | It needs no key, but writes to the log all through an outage, and shows no source's progress |
| Keep the descriptor on the client, readable by its user alone | The key would outlive the S3 secret, in backups of home directories |
| **Keep it sealed with the S3 secret** | It gives nobody more than the secret does. A client with a cloud role has no secret, and so no copy |

The copy is used only when the bucket's own cannot be had, and etcd refuses it once the store has been moved or given a new key. Nothing can be written through it while S3 is away. It later got [a second use](../bugs/testing/history-check-on-four-minios-traced.md#a-withheld-descriptor).
Whether etcd has been restored cannot be told without the bucket's marks, so such a status is never `confirmed`.

A job that has stopped has its list of sinks in the bucket, so its status still waits for that.

## Ten minutes without S3

`known/status_needs_s3 600`, once, with three antennas of 100 kB/s on four workers: MinIO was frozen, and then killed. `status` took 2.0 s while it was frozen and 0.1 s after that, and counted the disks down from 1,317 s to 663.
All 602 s of sky were saved, frame for frame, 3.7 s after MinIO was back.
