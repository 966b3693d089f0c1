# Two `export --free` mixed where there are no locks

Found by an independent tester (a model).

**How it showed.** With `flock` failing, two exports appended the same output to one file, and the store's copy was freed.

**Cause.** Each appended at the file's end, wherever that was.

**Fix.** Each writes every byte at its own offset, and neither shortens a file, so both write the same.

**Test.** `tests/bugs/changes/freeing_exports_mix_without_locks.py`.
