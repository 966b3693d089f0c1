# A corrected copy of an input passed for it, if it had kept its time

- **Found by:** An independent tester (a model).
- **How it showed:** The job used changed bytes, with exit 0.
- **Cause:** Another inode with the same length and modification time was trusted, to spare workers a reading of their own copies.
- **Fix:** Only the very stamp that the submission saw is trusted.
- **Test:** `tests/bugs/clients/replaced_input_with_its_old_time_is_spliced.py`.
- **Cost:** A worker with its own copy reads it whole, before its first process on it starts. That lengthens a recovery onto such a worker.
