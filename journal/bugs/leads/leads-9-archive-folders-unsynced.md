# `export --free` left new folders unsynced

Found by an independent tester (a model).

**How it showed.** strace showed no sync of the folders above a new relative or nested directory. No loss was shown.

**Cause.** It synced two ancestors of the path as it was given.

**Fix.** Every export syncs all ancestors that it could have written to, since an interrupted one may have made them.

**Test.** `tests/bugs/leads/freeing_export_leaves_parent_folders_unsynced.py`.
