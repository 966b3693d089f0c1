# After a mend, a Python stage read as its old code did

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A window went from 2 tokens to 10, and every firing still got 2.
- **Cause:** The next reads were part of the saved state, and were never worked out again.
- **Fix:** The kind's `start` gives Python the state, and takes the reads from its reply. A stage's own `reads` is asked again
  only if the code has changed.
- **Test:** `tests/bugs/clients/mend_keeps_old_python_reads.py`.
- **What failed, and what is left:** Asking `reads` at every restore would be wrong for one that changes the state, which nothing
  forbids. After a mend, such a one keeps its last answer for one firing.
