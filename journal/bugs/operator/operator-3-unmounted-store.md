# Output was saved under a bare mount point

Found by an independent tester (a model).

**How it showed.** With the store's file system unmounted for 3 s and the log in etcd, a job finished with output that `cat` could not find.

**Cause.** A put made every missing folder, and the store's place was checked only at opening.

**Fix.** Every call to a directory's objects opens the root, checks that it is this store, and holds it, so a plain unmount is refused meanwhile. A put counts only if that very directory then has the file. "Not found" and an empty listing are checked likewise, since they would have dropped a checkpoint.

**Test.** `a_store_that_has_left_its_path_takes_nothing_and_denies_nothing`.

**Cost and limits.** A few more system calls for each call to a directory store.
