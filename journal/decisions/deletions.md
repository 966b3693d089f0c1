# Every place that cuts, replaces or deletes

The rule: kahn does so only with proof that the bytes are its own and can be had again, or if the user asked for just that.
A model listed every `set_len`, truncating open, `remove`, `rename`, hole and delete outside the tests, by a search of the Rust and the Python, and read each with its caller.

## What failed

| place | fault | fix and test |
| --- | --- | --- |
| `kahn/.../rehearsal.rs` | it deleted `kahn-disks/worker-PORT` by name, which may be another store's, with the samples of its unfinished job | only a disk with this cluster's label goes: `a_disk_is_released_only_if_it_is_empty_and_removed_only_by_its_cluster` |
| `python/.../dawn.py` | a second night replaced the first one's products, in the folder that the manual names every night. The audit let it pass as asked for, and an independent tester (a model) saw it | the folder is labelled, and refused to other nights: `test_another_nights_products_are_not_replaced` |
| `core/.../cleanup.rs`, `ingest/src/lane` | checkpoints and input that a snapshot of etcd names | [the store first gets a copy of the logs](../bugs/operator/operator-8-restored-live-job.md) |
| every delete in the store | a copy could pass for the original | [it needs proof](../bugs/operator/operator-10-copy-on-second-minio.md) |

## In the store

The deletes of objects and of named logs first pass `Guard::may_delete`: the key is current, and the log is not older than the objects. [The last 3 s](store-identity.md) are the exception, and so are a put's losing attempts and [a worker's tries](../bugs/known/known-tries-copied-the-log.md).

| place | what goes | proof |
| --- | --- | --- |
| `client/src/removal.rs` | a job's objects and logs | `rm`, of a job that the log has as stopped. The folder has a random id |
| `client/src/jobs.rs` | the folder of a submission that lost its race | this process drew its id, and the log is known to lack the record |
| `client/src/freeing.rs` | output | `--free`; synced in the archive, logged as freed, and every segment of the object is |
| `core/.../cleanup.rs` | checkpoints | a later one is logged and doesn't name them, or every sink has ended |
| | a tail's objects | the network asks for it, and the log has them as freed |
| | a dead run's output | the log lists that run's strays, and a restore drops those lists |
| `core/.../late_puts.rs` | objects that arrive after `rm` | the log has had their job as removed |
| `ingest/src/lane` | input | it lies below a logged checkpoint, and the lane's log has sealed its objects |
| `core/src/worker/access.rs`, `store/src/namesakes.rs`, `objects/descriptor.rs` | trial objects | this process has just put them under a name of its own |
| `store/src/log/copies.rs` | copies of the logs | a later whole one is stored |
| `store/src/objects/copies.rs` | a put's losing attempts | random names that nobody was told |
| `store/src/files.rs` | staging files and empty folders | an hour old, and within `objects/` or a log's `staging/`. A writer that lives gets an error |
| `log/directory.rs`, `log/etcd.rs`, `log/pieces.rs` | records and snapshots | a later snapshot is durable, or is in the same transaction |
| `log/reserve.rs` | a spare file is written over | it is noise, and has no other link |
| `marks.rs`, `log/directory.rs`, `namesakes.rs` | marks, turns and addresses | a later one replaces them. Only names of a mark's form |
| `init.rs`, `site.rs` | the descriptor, and the logs' marks | `init` with a flag that says so. A first descriptor replaces nothing |

## On workers

| place | what goes | proof |
| --- | --- | --- |
| `disk/src/lib.rs` | the end of a failed append | it was never acknowledged |
| | a segment | [the holder](holders.md) has released all of its entries. That decision was not audited here |
| `disk/src/identity.rs` | a label | written only into an empty directory, and removed only from one |
| `disk/src/scratch.rs`, `external/src/child.rs`, `python/interpreter.rs`, `runtime/src/peers/shared.rs` | spilled tokens, old messages, shared memory | nameless files of this process |
| `external/src/files/write.rs` | the sink's file | `replace = true`, before the job has written there |
| `external/src/files/label.rs` | `.NAME.kahn` | it is a label, by its tag |

## In users' folders

| place | what goes | proof |
| --- | --- | --- |
| `client/src/archive.rs` | the end of a file is written over | it was never synced, and so never freed |
| `client/src/destination.rs`, `export.rs` | `.kahn-partial-*` | this export's, or one whose lock is free |
| | `DIR/SINK.bin` | `export` was told to write it, and has read and synced the whole. It spares archives and the network's own files |
| `python/.../files.py`, `network.py`, `kahn/.../antenna_sim.rs` | a product, a network file, a record | the user named that file or its folder, and `dawn`'s has this night's label |
| `kahn/.../cluster.rs` | its settings; a half-made etcd | it wrote them, and the bucket has no store yet |
| `store/src/mounts.rs` | a note | its own, in its own folder |

The two rows that rest on a named folder are the weakest. As with `cp`, a second night that is exported to the first one's folder replaces its files.
