# One identity for a store, its log and its place

## Problem

A store was whatever had a descriptor, and a log was whatever etcd or a folder held. Each of these lost data, with exit 0:

- A worker on a copy of a directory store read the original's leader from the copied log, joined it with the copied key, and put
  the original's output in the copy.
- With the log in etcd, a worker on a copy took the original's job.
- After etcd was restored from an older snapshot, runs took used numbers and so used names, `cat --follow` skipped bytes, and spools
  deleted acknowledged input of a job that the log had forgotten.
- A log without its snapshot, or without two records in a row, passed for a shorter one.

## Telling a copy from the original

A copy made while all is stopped has the same bytes as the original. Only its place differs. Only the options in bold were built.

| option | verdict |
| --- | --- |
| record the path | machines and containers mount one store at different paths |
| a random token that the writer renews in the store and in etcd | whichever of two equal stores is used first wins, and that may be the copy |
| **log in the directory: derive the members' key from the stored key, the device and the inode** | such a store is on one machine, so nothing need be recorded. A copy just works, as another cluster, and a move needs no command |
| **log in etcd: record there the inode and birth time of `objects/`, or the bucket, prefix and date of the descriptor** | it survives a rename or another mount point. The date tells a mirror from its namesake on another server |

FUSE and overlay file systems may renumber directories, so there the path counts. A file system's snapshot keeps its inodes, and is
known by [where it is mounted](../bugs/operator/operator-10-copy-on-second-minio.md).

Adopting a copy replaces the key, and each etcd transaction compares a fingerprint of the key. That one comparison shuts out the old
place's workers, the processes from before a restore, and the holders of a leaked key.

A store from before this has no record. The first worker, submission or `init` makes it. A reader doesn't, or `cat` on a backup would lock the
original out.

## Noticing an older log

A running process remembers the newest record that it has seen. A new process needs a witness outside etcd.

| option | verdict |
| --- | --- |
| etcd's cluster id or term | a restore with the same peer addresses gives the same id, and the term may be the same too |
| etcd's revision, kept in the store | another store that shares the etcd pushes it up again |
| each log's index in the store, before each append counts | every commit would wait for S3, and a deadlock report must not |
| **one count for the whole store, raised in etcd and then in the store, within 3 s of any append** | about five calls each 2 to 3 s, however many logs and writers there are |

A process's first append is marked at once, and a client waits for that before it exits. A process that has not appended for 2 s compares the
counts before it deletes, and tries to before it appends.

The price is the last 3 s. If a running process sees such a loss, it raises the store's count for those that come later. If none does,
a run's number can be used twice. Output is safe even then, as its names have a random part.
That was K2, and it cost input that a running `feed --acks` had acknowledged (`tests/bugs/operator/restore_of_the_last_seconds_goes_unnoticed.py`). Each acknowledgement now waits for a mark,
beside the next commits, which costs it about six calls. A process that loses the race for a mark stores it too, since the winner may die first.

What only `status` or `cat` had shown was not covered (`operator/restore_of_what_status_has_just_shown_goes_unnoticed.py`; found by a model tester). Every append now also puts one key of etcd, and a reader
leaves that key's version in the store before it shows anything. That costs it a read of etcd and, if anything is new, one put; a follower pays that for each batch.
Having readers raise the count was weighed and dropped: a `status` would have made a copy too old for `--moved`, and a snapshot too old that had lost nothing.

A reader that cannot write is still not covered (`operator/restore_of_what_a_reader_without_rights_has_shown_goes_unnoticed.py`, expected to fail). The objects cannot be the witness: they are put before their records, so those of a lost commit look like those of a writer that crashed.
It could only wait for another's mark, which never comes if the writer is dead, and such readers are promised an answer.

`--restored` appends a record that moves run numbers to the date in milliseconds, so two restores of one snapshot don't collide either. It also
drops the lists of [stray output](stray-output.md), which would have deleted all that the log forgot.

A log in a directory has a mark of its own: a file outside the log's folder with its last index, written after each append and never synced.
It can only be too low, so a power cut is no false alarm. With it, the loss of even the newest record, or of a journal's whole log, is an error.

## Damage

One flipped bit in a chapter of the index hid all output before it, since chapters are found from the newest. Each already named 32 before it,
so a reader now steps over a damaged one. It checks that each sink's bytes follow on, and so fails only if the gap is in what it was asked for.

## Checksums on puts

`Content-MD5` is the one checksum that every S3 server checks; some ignore the newer headers without a word. The server computes MD5 anyway, for the ETag.
It is computed once for all of a put's attempts, off the runtime's thread.
