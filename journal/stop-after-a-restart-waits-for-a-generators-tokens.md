# After a restart, `stop` waits for a queue of a generator's tokens

**Found by** a tester (a model) who was asked to break the stop's rule for gathers.

**How it showed.** Live input is gathered with an unpaced generator, and zipped with a clock. All of it is saved, and a worker is killed. `stop` has not returned after 45 s.

**Cause.** By reading: how much a gather had written when its input ended is not in its snapshot.

**Fix.** **Open.** No fix was tried.

**Test.** `core/stop_after_a_restart_waits_for_a_generators_tokens`, which is expected to fail.
