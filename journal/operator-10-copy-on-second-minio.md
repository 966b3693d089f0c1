# A copy of MinIO's drive passed for the original

Found by an independent tester (a model).

**How it showed.** `rm` and a worker, pointed at a second MinIO with a copied drive, changed the original's log.

**Cause.** A bucket was known by its name and its descriptor's date, and the copy has both. It has MinIO's deployment id too.

**Fix.** etcd lists the addresses at which the bucket has been reached. A process with none of them puts a trial object, and is refused if a listed server has the store but not that object.

**Test.** `tests/bugs/operator/copy_on_second_minio_changes_original.py`.

**Cost and limits.** One more read of etcd at opening. If no listed server answers in 2 s, the new address is accepted, since refusing would shut out every machine with a gateway of its own. So a copy that is first used while the original is out of reach still passes; whichever of the two is written to first, the other is then refused as older than the log.
