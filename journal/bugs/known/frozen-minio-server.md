# One frozen MinIO server stopped all saving

- **Found by:** A tester (a model).
- **How it showed:** One of four servers got SIGSTOP. A job that saved 1 MiB a second saved nothing in 60 s.
- **Cause:** It is MinIO's. Objects of up to 256 KiB travel over its servers' own link, which has pings, and passed after 16 s. A larger one's shards go over plain connections,
  whose replies have no limit. The frozen server's kernel takes the shard, so `MINIO_CONN_USER_TIMEOUT` never applies.
- **Fix:** A shard that overfills the frozen server's buffers does time out, and the sender then passes that peer over until it answers. So if no large put of a process has succeeded for 15 s,
  and one stands still, it puts 32 MiB of zeros through each server that takes an empty put within a second, and deletes them (`store/src/objects/jams.rs`). Later tries have 128 MiB, and come less and less often.
- **Since then:** [only one process flushes](../../decisions/store-storms.md), and puts from 32 KiB on count as large.
- **A wrong guess:** That MinIO takes small puts again by then. It can take 30 s, and a flush that was skipped came again too late. So a flush waits for its server's first small put, and stuck puts are repeated after it.
- **Test:** `known/frozen_minio_server_stops_all_saving`, unchanged, and `flushes_come_only_while_no_large_put_succeeds_however_often_those_are_given_up`.
- **Cost:** Saving still stands for a time. In 32 runs of the script, eight at once on four cores, the backlog was saved after 20 to 56 s of its 60. In the slowest, 20 s passed after the flush, which is not traced. A store that holds up only large puts for another reason gets those zeros too, for up to 10 s at a time from each process. One that is killed meanwhile leaves an object `kahn-trial-*`.
  It needs the documented `MINIO_CONN_USER_TIMEOUT`, and was tried only on four servers with one drive each.

| tried with plain puts, one run each | result |
| --- | --- |
| a put of 8 MiB | hangs, and so do later ones |
| a put of 16 or 40 MiB | done in 3 s; later puts of 1 MiB take 0.03 s |
| `MINIO_RECV_BUF_SIZE=32768` | all puts pass after 18 s. Not chosen: it limits every connection's speed, and helps no store that is already set up |

Storing a backlog in pieces of 256 KiB was not built. It needs a new format for every reader, and multiplies the calls to a store that may only be overloaded.
