# A put that arrived after `rm` left its object

- **Found by:** The project's own notes (K74).
- **How it showed:** A put was held up in a proxy until the job had been removed. Nothing named its object, or ever deleted it.
- **Cause:** `rm` waits 2 s for late puts, and a put can take any time. Its sender may be dead by then.
- **Fix:** The log keeps the last 32 folders that `rm` has emptied. Each leader empties them again after 2 s, and then after twice as long each time, for about a day. A folder's name is never used twice.
- **Test:** `tests/bugs/operator/late_put_outlives_rm.py`.
- **Cost and limits:** 16 listings for each removed job and each leader.
