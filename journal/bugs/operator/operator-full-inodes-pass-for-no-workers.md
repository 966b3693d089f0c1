# A store that was out of inodes gave the cause "no worker is up"

- **Found by:** An independent tester (a model).
- **How it showed:** A job used up its disk's inodes. Its worker was up, and `status` said that none was.
- **Cause:** A reader tried a write only if few blocks were free.
- **Fix:** It always tries one, which also finds a full quota, and syncs it only if few blocks are free.
- **Test:** `tests/bugs/operator/full_inodes_pass_for_no_workers.py`.
- **Cost:** A nameless file of 16 KiB at each look, while no leader is seen.
