# What a failure rolls back, and who leads

## A broken connection ends the run

The first design had connections resume from positions. That needs every writer to keep sent tokens until they are
acknowledged, which is a third share of each channel's memory, and needs probes, markers and credit to survive being
lost. TCP already rides out loss for the 5 s before it gives up, and a connection that fails sooner nearly always
means a dead worker, which costs a rollback anyway. So messages within a run are reliable and ordered, and any doubt
about that begins a new run. The cost is one rollback for a network fault that lasts over 5 s but heals before a
second try. A pair of workers that keeps failing is settled by leaving one out, with a doubling ban against flapping.

Connections are one-way, opened by whoever has something to send. One shared connection would halve the sockets, but
needs a tie-break when both dial at once. (It needs none, and they are now shared: see [scale.md](../measurements/scale.md).)

## The job is the unit

Rolling back only the connected pipelines that were hit needs a run number for each pipeline, in every message, shard
and log record. Placement spreads a job over all its workers, so for the observation it would spare nothing. Jobs on
other workers, and spare workers, are untouched.

Each run is placed afresh. Everything is restored from the store whichever way, and placement takes about 20 ms.

## Whole against partial rollback

Losing one worker of 32 makes all the others repeat their work since the checkpoint. `b6403fa` tries to spare them, in 485 lines.
Each channel keeps what it has written since its writer's committed cut. Retention is soft: a channel gives up at 24 MiB, or when
memory is short. After a loss, a survivor carries on from memory if it can resend all that its rolled-back readers need, and
otherwise rolls back too, which puts the same question to its writers.

It was measured against its parent, `67ee0b0`, in the same runs as the immediate checkpoints. [checkpoints.md](checkpoints.md)
describes the machine, the workloads and the rows. Cells give the median and range of three runs, and both saved the same bytes.

| the observation, 800 antennas | whole job | partial |
| --- | --- | --- |
| MB/s per core | 61.4 (54.9 to 61.7) | 63.1 (61.3 to 63.8) |
| largest worker's peak, MiB | 1,169 (1,161 to 1,180) | 1,178 (1,169 to 1,181) |
| kill: all run again, s | 0.19 (0.16 to 0.22) | 0.23 (0.21 to 0.27) |
| kill: new output, s | 12.6 (12.2 to 12.8) | 13.2 (12.6 to 13.9) |
| kill: whole run, s | 68.0 (67.7 to 69.5) | 68.9 (68.6 to 68.9) |
| kill: seconds lost | 16.8 | 19.1 |
| processes that carried on | none | 19% |

| skewed traffic | whole job | partial |
| --- | --- | --- |
| seconds | 8.1 (8.0 to 8.4) | 13.1 (12.7 to 13.5) |
| largest worker's peak, MiB | 50 (50 to 51) | 2,557 (2,467 to 2,557) |
| kill: all run again, s | 0.04 (0.04 to 0.05) | 0.20 (0.20 to 0.24) |
| kill: new output, s | 0.64 (0.59 to 0.74) | 3.79 (2.52 to 8.43) |
| kill: whole run, s | 10.6 (10.6 to 11.4) | 18.2 (17.5 to 25.0) |
| kill: seconds lost | 2.5 | 5.2 |
| processes that carried on | none | 73 to 80% |

On the hot path, `bench/chains.py chains --size 4096` fell from 75.1 M hops/s (71.7 to 77.8) to 65.9 (62.0 to 68.0).

**The whole job stays the unit.** Partial rollback recovered no sooner on either workload.

- In the observation it costs nothing because it keeps nothing that matters. Those that carried on were dump gates, sinks, some
  forks and gathers, two merges and one RFI reporter. No antenna, channelizer, beamformer or correlator did. A lost correlator needs
  every antenna's data since the cut, 115 blocks or more by the time the next one commits. By arithmetic that is 1.5 GB a worker for the
  corner turn alone, and 2.3 GB at full size, beside the 1.7 GiB that a worker of 3 GiB already uses.
- With memory to spare it does better: at 100 antennas on 8 workers of 2 GiB, 224 of the 256 correlators carried on. That run was
  not timed on an idle machine, and the real job has no such room.
- With skewed traffic most processes do carry on, but the run takes 60% longer and twice the CPU time, and retention fills the spare memory.
  One switch feeds every branch, and it rolled back in every run, so the branches that carried on had to wait for its replay.
- It is not yet right. Of 60,000 simulator seeds, 48257 and 51014 fail, both when a job is stopped soon after a recovery.

Retaining only on channels between workers would spare the hot path, and was not built. It would still have to hold the corner turn.
Whole rollback is limited by the age of the checkpoint: restarting takes 0.2 s of the observation's 17 s, and the rest is replay and running a worker short.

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

The longest pause in saved output in the end-to-end cases, on a busy 32-core machine: 0.1 s with five workers killed in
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
