# A worker whose large puts all failed was never moved off

**Found by** the project itself, and shown by an independent tester (a model) with a proxy that resets puts of over 1,400 bytes.

**Cause.** A worker that waits for the store tried it with one byte, which passed.

**Fix.** If a put has been failing for 3 s while the store answers, the worker tries fresh keys with objects of that size, and only such a try clears it.
Tries of one size for all were rejected: small ones miss the fault, and large ones from every worker would add to a slow store's load. For the same reason only one is under way.

**Test.** `tests/bugs/known/worker_that_cannot_put_is_never_moved_off.py`.

**Cost.** If the store refuses large puts from everybody, a job tries up to half of the workers in turn.
