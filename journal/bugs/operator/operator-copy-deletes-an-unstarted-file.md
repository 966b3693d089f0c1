# A copy of a store deleted the original's finished file

- **Found by:** An independent tester (a model).
- **How it showed:** A store was copied before its job had begun to write, with `replace = true`. Once the label was deleted, or was the next job's, a worker of the copy deleted the file.
- **Cause:** Only a label of that very job tied a file to a store.
- **Fix:** A store notes which jobs it had when it was found to be a copy, or was restored. Those jobs never replace a file that holds anything.
- **Test:** `tests/bugs/operator/copy_takes_a_file_that_the_original_has_yet_to_start.py`.
- **Cost:** After a restore, or a move to another file system, such a file must be moved away by hand. A copy that was made before this release first opened the store cannot be known.
