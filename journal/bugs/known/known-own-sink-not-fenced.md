# A user's sink wrote on after its run was replaced, and a stop could fall behind it

Found by earlier testers (models): K16, K18 and K20.

- **How it showed:** A woken worker added rows beyond a stop, or could be told `Fresh` after its job had ended. A stop after a crash left the last rows of the run before. What the sink had read in its last 0.1 s was never compared.
- **Cause:** The log learnt what such a sink had read only afterwards.
- **Fix:** It learns it first. A sink reads only tokens whose positions and checksum its own run has had committed, and every later run repeats those before a stop, a `set` or a mend. `Fresh` needs a commit that was asked for within the last second. A frozen run hands back what it has not read. This holds under `trust_all` too.
- **Tests:** `crates/kahn/tests/own_kinds/fencing.rs`. Their first form passed without the fix, since a paced source catches up past the old rows at once. With a slow source, the two about old rows fail without it, 3 times of 3.
- **Cost:** Such a sink stands still while there is no leader, and keeps the log busy.
- **What lost:** A lease by the clock lets a cut-off worker write for its length, and still tells the log too late. Permitting positions that don't exist yet would be faster, but a replay of quiet input might never reach them.

## A small queue held such a sink to hundreds of rows a second

That has [a file of its own](../regression/regression-own-sink-is-slow.md).

## `stop` and `set` hung after a recovery, if the sink seldom read one of its inputs

- **Found by:** An independent tester (a model). The test is `tests/bugs/operator/stop_hangs_after_a_kill_with_a_sink_of_two_inputs.py`.
- **Cause:** A permit runs ahead of what is read, and its checksum can be compared only once all its tokens have arrived again. They no longer fitted in the queue, so the replay never counted as over.
- **Fix:** Once the sink has got past its earlier runs, such a queue is given the room. If no more of those tokens come for 5 s, the run's own permit replaces the old one in the log.
- **Cost:** In that last case, what the sink read between its checkpoint and the failure is not compared. It takes a stage that is not deterministic as well, and the other choice is a stop that never ends.

## A worker that was paused inside the sink's `start`

- **How it showed:** It woke after its job had finished elsewhere, and emptied the file. The test is `a_sink_that_is_paused_as_it_starts_clears_nothing_later` in `fencing.rs`.
- **Cause:** The permit is checked before the call, and a paused process can check nothing.
- **Fix:** From before that check until the call returns, the kernel has a timer that kills the worker in 2 s, which another thread keeps setting anew. A silent worker is replaced no sooner than 2.5 s into its pause.
- **Cost:** A pause of 2 s at that moment ends a worker that might have gone on. A slow `start` does not: `a_slow_start_is_no_pause`.
- **What is left:** A request that it has already sent, and a worker that is process 1 of a container or whose whole machine is stopped with its clock. Only the place that the sink writes to can refuse those.

## A sink that declared more tokens than it read stood still

- **Found by:** An independent tester (a model). The test is `tests/bugs/operator/sink_of_varying_batches_starves.py`.
- **Cause:** It fired only if its permit covered the most that it had declared, or all that had arrived, and more had always arrived during the commit.
- **Fix:** Its read phase is then tried first, and it fires if that stays within the permit.
- **Cost:** Such a firing's `read` is called twice.

## A slow `start` outlived its run

- **Found by:** An independent tester (a model).
- **How it showed:** A job was cancelled and resumed during a `start`, and finished. The old `start` then unlinked its file.
- **Cause:** Nothing knew of a call that was still under way once its run was over.
- **Fix:** A worker tells the leader of each such start before its run is ready, and in every greeting, until the call has returned or the shard is dropped. No run of a job with that name is placed meanwhile.
  The timer that kills a paused worker is now put off only by heartbeats of a leader that the log answers. So one that is cut off is dead within 2 s, or 4.5 s if it leads, and the leader waits 3 s more for one that it has lost.
- **Tests:** `tests/bugs/operator/slow_start_of_own_sink_outlives_its_run.py` and `slow_start_on_a_cut_off_worker_clears_the_next_runs_rows.py`.
- **Cost:** A `start` that never returns holds its job until its worker is killed. An outage of the leader or the log during a slow `start` kills that worker. A recovery takes 3 s longer if a worker is lost during a start, or if the leader falls silent under such a job that is mended or has no checkpoint.
- **Wrong guess:** That a cut-off worker could not be dealt with, since it looks dead. It can make itself so. Renewing the timer by the log's index lost, since a leader whose jobs all wait writes only every 7 s.
