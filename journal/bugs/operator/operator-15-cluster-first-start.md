# `kahn cluster`, killed in its first start, never started again

Found by an independent tester (a model).

**How it showed.** Every later start failed while it gave etcd a password.

**Cause.** Those steps cannot be repeated from their middle.

**Fix.** If they did not end, and no store has been made, etcd starts afresh.

**Test.** `tests/bugs/operator/cluster_killed_in_first_start_never_starts_again.py`.
