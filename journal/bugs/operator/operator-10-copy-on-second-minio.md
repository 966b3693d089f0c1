# A copy of MinIO's drive passed for the original

Found by an independent tester (a model).

**How it showed.** `rm` and a worker, pointed at a second MinIO with a copied drive, changed the original's log.

**Cause.** A bucket was known by its name and its descriptor's date, and the copy has both. It has MinIO's deployment id too.

**Fix.** etcd lists the addresses at which the bucket has been reached. A process with none of them puts a trial object, and is refused if a listed server has the store but not that object.

**Test.** `tests/bugs/operator/copy_on_second_minio_changes_original.py`.

**A copy that is first used while the original is down.** The first fix accepted a new address if no listed server answered, so as not to shut out machines with gateways of their own. That was a guess.
Such a process now needs other proof: a mark that another process makes must show at its address. Without that it may only read, and a worker waits.
The test is `tests/bugs/operator/copy_used_while_original_is_down_changes_it.py`.

**A file system's snapshot** (K36) keeps inodes and birth times, so it passed whenever the original was out of sight. The path at which the store's file system begins now counts as an address, under the same rule. A rename keeps it.
Device numbers would not do, since the next mount takes the one that is free. The test is `tests/bugs/operator/snapshot_of_a_file_system_changes_the_original.py`.

**Cost and limits.** One more read of etcd at opening, and up to 6 s at an address that is not proved. An idle store whose every address has changed needs `init --moved`; `kahn cluster` does that when its port changes.
A copy at the original's own address has taken its place, and is known only by being older than the log.
- **Open, after an upgrade:** etcd knows no address of a store from df82f81, so the first writer's becomes the original's, and the true original is then refused. An independent tester (a model) found that by reading.
  Nothing stored tells two equal drives apart, so the only fix would refuse every upgraded store until `kahn init`. The changelog has that step. `operator/copy_of_a_store_from_before_the_upgrade_passes_for_it.py` is expected to fail.
  A second reader (a model) agrees. With equal drives, and no address in etcd, "the copy first" and "the original first" differ only in a port's number, and the first writer must be let in, since upgraded workers are promised to go on.
  Nothing is lost: a copy that lacks anything is refused as older, and the other drive is refused unchanged.
