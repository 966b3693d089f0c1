# An unmounted store ends captures, feeders, followers and `wait`

**Found by** a tester (a model).

**How it showed.** A directory store's file system, listed in `/etc/fstab`, was unmounted for 3 s. `capture`, `feed`, `cat --follow` and `wait` all exited 1 with "the log has lost a folder".
The capture's samples were lost from then on, with those in its memory. Two captures that are peers both exit. The worker rode it out, and so did all four when the log was in etcd.

**Promise.** "`wait`, `cat --follow` and a `feed` that has begun ride out the loss of all workers and of the store" (`docs/promises.md`). "While the store is down, samples wait in `--memory`" (`docs/live.md`).
"While a directory store is unmounted, jobs pause" (`docs/backups.md`).

**Cause.** Read. Only objects are guarded by the `Anchor`. `DirectoryLog::checked` (`crates/store/src/log/directory.rs`) takes a missing folder for corruption, or for a job's removal, and neither is transient.
So `Client::poll` and `Troubles::persist` give up. Workers likewise say that "the job has been removed, and its journal with it", and that false cause stayed in the status after the mount was back.

**Fix.** Every call on a directory's log first opens the store's descriptor, and keeps it open, which also holds off a plain unmount. If that cannot be read, before the call or after a failure, the store is unavailable, and callers wait and say so.

**Cost.** A store that is deleted under a running command looks the same, so that command waits too.

**Test.** `uses/unmounted_store_ends_captures_and_feeders`.
