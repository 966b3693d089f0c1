# Only `kahn init` says who a store is

**Problem.** Five scripts showed a copy taking the original's disks, files or log, or a restore taking the wrong history. In each, the first writer or a matching path stood in for the operator's word.

| question | before (d23b0ef) | now |
| --- | --- | --- |
| Is a store with no record the original? | yes, if it is written to first | it is read-only until `init` says |
| Does a restored store get the original's files? | yes, if its path or etcd is the same | only with `--take-over` |
| Was a backup copied over this directory? | by signs that the next append clears | whoever opens it notes them |
| Is an earlier release's snapshot of these objects? | assumed | only if it has their key |

**Where the plain rule was too wide.** These were seen in reading, and not built.

- Read-only with no exception would end workers that wait for a new store, between `init`'s descriptor and its record. A log with no record has nothing to take, so any writer may claim it.
- Refusing every snapshot of an earlier release would refuse its whole backups too. Every restore replaces the key, so an equal key proves that none came between. etcd's key `appends` dates the
  snapshot; the list of addresses would not, since 665b144 has that and no list of restores.
- The note of an overwrite goes into later backups, and would refuse their honest restores. So it names the directory's inode and birth time. A power cut can still leave a false one, and the message gives the way out.
- On a full disk `init` has no room for its record, and the store could never be emptied. It then writes an empty one, which makes the store a copy.

**Costs.** One step in upgrades from 665b144 or earlier, and one flag in restores of jobs that write files. Such a job waits, and no longer fails, until the flag is given.
A restored store that keeps its inode or its etcd's address still goes on with the files that it has begun.

**Found by a tester (a model).** A store was also known by its etcd's URLs, and loopback is the same on every machine. So a backup that `init` had just called a copy added 8,000 bytes to the original's file.
A copy's URLs now count only among copies. Dropping them would leave a copy in a bucket with no name for its own files. Copies that d23b0ef made always had other URLs, and keep their names.
