# What a failure rolls back, and who leads

## A broken connection ends the run

The first design had connections resume from positions. That needs every writer to keep sent tokens until they are
acknowledged, which is a third share of each channel's memory, and needs probes, markers and credit to survive being
lost. TCP already rides out loss for the 5 s before it gives up, and a connection that fails sooner nearly always
means a dead worker, which costs a rollback anyway. So messages within a run are reliable and ordered, and any doubt
about that begins a new run. The cost is one rollback for a network fault that lasts over 5 s but heals before a
second try. A pair of workers that keeps failing is settled by leaving one out, with a doubling ban against flapping.

Connections are one-way, opened by whoever has something to send. One shared connection would halve the sockets, but
needs a tie-break when both dial at once. (It needs none, and they are now shared: see [scale.md](scale.md).)

## The job is the unit

Rolling back only the connected pipelines that were hit needs a run number for each pipeline, in every message, shard
and log record. Placement spreads a job over all its workers, so for the observation it would spare nothing. Jobs on
other workers, and spare workers, are untouched. Partial rollback with retention has not been built or measured.

Each run is placed afresh. Everything is restored from the store whichever way, and placement takes about 20 ms.

## Beginning a run before planning it

A run's number goes into the log first, and only then does the leader read which checkpoint and how much saved output
it starts from. Everything the old run had in flight is then either before that record or ignored. So sinks' commits
never overlap, and a woken zombie needs no special case. It costs one append, under 1 ms on a directory.

## Taking over

Taking over as soon as the connection breaks is safe but flaps: a worker that can reach the log and not the leader
would steal the lead, and the other side would steal it back. So the leader also beats in the log, twice a second, and
a silent leader is replaced only when that stops too. A follower starts to watch the log after 1 s of silence, so the
two waits overlap; one after the other they would have made 6 s. A refused connection is trusted at once, but only by a
worker that the leader has just dropped or that has just started, since a firewall can refuse too.

A leader that can run nothing stops beating, so that a larger side which it cannot reach gets its turn.

## Measured

The conformance cases' longest pause in saved output, on a busy 32-core machine: 0.1 s with five workers killed in
turn, leaders included; 1.2 s with all killed and started again 1 s later; 2.7 s with one frozen.

## What failed

Initial tokens were put in the reader's queue, while a writer on another worker still counted from 0. The reader took
its first tokens for replays and dropped them, and a ring of 40 workers reported a true deadlock. `hamming` passed all
the same; `tokens_in_flight_are_no_deadlock` caught it.

A job's age, which paces its sources, was the leader's date less the job's first start. The history check set a leader's
date back, and the sources of a job relaunched then stayed quiet for as long as the job had run. The log now has the age too,
from a monotonic clock, once a second while output flows.

A job finished only once its checkpoints were deleted, so that `kahn run` would leave none behind. After a MinIO power cut
those deletes hung on the dead server's locks, and a job with everything saved stayed `running` for a minute. It now waits 3 s.
