# A mend that took an input away was accepted, and the job panicked

Found by an independent tester (a model).

- **How it showed:** `gather`, `zip` and `merge` failed with an index out of bounds.
- **Cause:** Their states hold port numbers, and a mend only parsed them.
- **Fix:** A process that loses a port needs `--afresh`, unless it is in its first state.
- **Test:** `tests/bugs/changes/mend_that_removes_an_input_panics.py`.
- **Cost:** That holds for users' kinds too, since nothing tells whether a state refers to a port.
