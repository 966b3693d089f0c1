# Nobody takes a stopped job over while a night waits

**Found by** a tester (a model).

**How it showed.** A job was cancelled, and a night waited for a paused listener. An idle spare was then killed. In 7 runs of 27, no hole was made until the holders had given the listener up, after 17 s.
What only it had heard became zeros. In the other runs, and in four of four with the spare alive, a hole came in time, and nothing was lost.

**Promise.** "Holders give a listener up by themselves only just before the wait would cost newer samples", and a stopped job's later samples give way (`docs/promises.md`).

**Cause.** Read, and not confirmed. The duty of `review_halts` goes with `Logged::by`. While a holder is away and nothing is released, no turn of `log_gaps_as` counts, so `by` stays with a dead worker.

**Fix.** While two jobs are bound, one more worker of the map reviews halts in each period, in turn. The script was then RIGHT in three runs of three, which proves little at those odds.

**Cost.** While two jobs are bound, each worker in turn reads the cluster's ledger.

**Test.** `ledgers/_nobody_takes_over_a_cancelled_job_while_the_night_waits`, which CI skips, since it must guess who has the duty.

`halts/spare_without_s3_keeps_a_backlog_on_the_disks` shows in CI that other workers step in, but for moving a backlog, and not for holes.
