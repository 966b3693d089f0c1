# `drain` exited 1 if the leader froze as it was asked

Found by an independent tester (a model).

- **How it showed:** It said that no answer came.
- **Cause:** A question that timed out was not put to the next leader.
- **Fix:** It is, whenever the log names another.
- **Test:** `tests/bugs/known/drain_beside_a_silent_leader.py`.

## When the leader dies

- **How it showed:** `drain` said that no worker has the address (K76).
- **Cause:** The new leader answered before that worker had found it. The client also counted its 3 s from its first question, however long that had taken.
- **Fix:** A leader knows no worker to be absent in its first 3 s, and the client's wait begins when a leader goes.
- **Test:** `tests/bugs/known/drain_as_the_leader_dies.py`.
- **Not changed:** SIGTERM still drains without asking whether the jobs fit. Its sender will kill the worker anyway, so a refusal would only lose the checkpoint. The jobs then wait, and say why.
