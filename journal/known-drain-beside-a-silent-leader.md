# `drain` exited 1 if the leader froze as it was asked

Found by an independent tester (a model).

- **How it showed:** It said that no answer came.
- **Cause:** A question that timed out was not put to the next leader.
- **Fix:** It is, whenever the log names another.
- **Test:** `tests/bugs/known/drain_beside_a_silent_leader.py`.
