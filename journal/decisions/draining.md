# Letting a worker go

**The problem.** A machine must sometimes leave during a night. Killing its worker loses no data, but the job rolls back to
its last checkpoint, and an observation takes one only at the end of each integration. On a cluster with little to spare,
the replay is lag that it is slow to make up.

**The choice** (5728789). A drain is a [move](balancing.md#a-move-is-a-rollback) that leaves one worker out. The leader gives that
worker no new runs, brings each job's next checkpoint forward, and restarts the job elsewhere as soon as that is committed. So
it needs no way of moving a live process, and whatever fails meanwhile is an ordinary recovery. A paced or live job that has a spare now [moves only that worker's seat](stragglers.md).

- `kahn drain` first asks the leader whether every job could be placed without the worker, counting what its queues hold. That
  is why it needs a leader.
- SIGTERM drains without asking, since whoever sent it will not take a refusal. It gives up after 25 s, which is then a crash.
- A leader cannot move its jobs and then go, since its going ends every run. It waits for a checkpoint of each, and leaves the
  restart to its successor. They therefore log a `recovery`.

## Against a kill

`observe --antennas 12 --seconds 32 --pace 1` on four workers of two threads, on a build just before 40f638b. A worker that doesn't lead is
removed, once for each row and way. The machine had 32 cores and a load of about 150. The replay is worked out from the
channelizers' firings after the restart, which tell from which checkpoint it was.

| removed at | kill: pause | kill: sky replayed | drain: the command | drain: pause | drain: sky replayed |
| --- | --- | --- | --- | --- | --- |
| 12 s | 47 ms | 12 s | 0.1 s | 75 ms | 2 s |
| 15 s | 39 ms | 5 s | 7.2 s | 81 ms | 2 s |
| 18 s | 28 ms | 8 s | 4.1 s | 65 ms | 2 s |

All six saved the same bytes. A drain doesn't shorten the pause. It bounds the replay, at the price of waiting for the
integration's end and its verdict. The 2 s that remain are that verdict's: the checkpoint is cut at the end of an integration,
and is complete only once the gates have read up to it. At 12 s the first checkpoint was about to be committed, which is the
worst moment for a kill and the best for a drain.

[The history check](history-check.md#stop-drain-and-sigterm) tries drains among kills. No drain of the full-size observation
is measured here.
