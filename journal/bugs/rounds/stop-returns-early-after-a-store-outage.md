# Stop returns early after an outage of the store

**Found by** a model, with a random load on four MinIO servers, and shown on the release build. 36bdd967 has it too.

**How it showed.** A `set` that had waited a minute for the store exited 0 with "the change is recorded … (no worker is up)", though the change had
been made. A mend beside it was refused with the same cause. With S3 refusing puts for 12 s, `stop` of a job with no live source exited 0 while that was
still running on two workers, so the export that followed was short.

**The promise.** `stop` lets the network drain and exits as `wait` does. It only records its request if the job is not running.

**Cause.** `try_commit` appends, and then waits for the store to confirm that, without reading the log. `Client::has_leader` then finds that
it has seen no beat for 10 s, and says no without a single read. It counts time in which it was not looking. By reading, a pause of the command does the
same, and `stop --fill-gaps` can then [end antennas too early](stop-with-a-flag-ends-antennas-before-saved-output.md).

**Fix.** `has_leader` reads the log before it says no. The count of its absence begins again if one read takes over half of that, since an outage
of the log silences the leader too. The script shows only the first half.

**What failed.** It first went by the time between reads. With no leader each look takes two calls, so at 2.7 s a call `stop` never returned.

**Cost.** With no workers, a command waits for as long as every read of the log takes over 5 s.

**Test.** `tests/bugs/rounds/stop_returns_early_after_a_store_outage.py`.
