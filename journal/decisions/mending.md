# Mending a job

A stage that panicked could not be resumed once its fix changed the output, and 572 MiB of journalled input had to be deleted.

## One job, not two

The plan was a new job that starts from the old one, as Flink does from a savepoint. But the journal, its feeders, the holders' marks and every reader of output know a job by its
folder. Each would have had to follow a chain of jobs, and a mistake in the first three loses samples. Giving the same job a new network changes none of them. Its price is
that process ids shift, so sinks keep the numbers that the log first gave them. This was decided by counting the places to change; the other was not built.

## Why not any checkpoint

An ordinary checkpoint has readers that are ahead, and sinks that have saved more. Replaying changed code under them would mix old tokens and new, and for a stage
whose rate changes that drops or doubles some. So the client checks positions, and only for what is downstream of a change. The leader's flag says only when to look.

To get such a checkpoint, the leader waits for the replay to end and freezes every process. Holding only the sources and letting the rest drain was rejected:
a backlog that waits for later input never drains.

## After a failure

The failing firing has eaten its input and may have spoiled its state, so it takes one more run, and that must happen while the workers have the old code. Where should the process stop?
Its count of tokens read bounds the firing, but a stage that reads a varying number would stop a few firings early, and their output may be saved already. So near that count each
firing is first tried on a copy, with the code that finds non-deterministic stages.

## Checked by

In the simulator a user gives a `map` another factor, during other faults. To the reference executor that is a setting that changes where the process was saved, so every
saved byte and every later checkpoint has its right value. Changes of wiring are covered only by tests on real workers.

Twice it caught a mended job running old work. A leader that was just beginning a run kept its old graph, since a mend looked like any resubmission. And the second of two light checkpoints
outlived the mend, in 2 seeds of 25,000.

## What the simulator covers

Its mends add, remove, rename and reorder stages among backlogs and initial tokens, and a second drill does the same with sinks that write outside the store.
Those stages have no state and sort last, so no process changes its id, and none starts afresh. Only the tests in `crates/client/src/mending` and `tests/bugs/changes` have such cases.
A run of up to 6,000 seeds stopped at three that never finish. The one that was traced, 1080, spreads its backlog again and again, long after its last mend.
