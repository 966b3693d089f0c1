# Room for a replay

**The problem.** Slack and windows were meant for speed alone, but a fork runs ahead on one branch by as much as the other holds, and that gets saved. A replay with less room then waits for the slow branch's clock.
[That hung stops, drains and checkpoints, and lost samples](../bugs/changes/changes-replay-lacks-its-room.md).

| option | outcome |
| --- | --- |
| keep slack in snapshots | Not built. It misses what was gained after the snapshot, and a window that a new placement lacks |
| a time limit on the replay | Not built. The next run has the same replay |
| widen the first full queue on a replay's waits, stated or not | With no event, 16 of 3,000 seeds failed. With one, two sinks behind a fork would grow a stated capacity in every long replay, though it is only backpressure |
| log each channel's largest capacity | Not built. A growth can be lost with its worker, and a channel between workers holds a token more than the same within one |
| slack at once; a stated capacity only if the waits end at a source (chosen) | A source waits only once it is beyond every earlier run. So a replay that waits for one has less room than that run had |

From a second into a run, a chase goes out every 50 ms, and a queue gains 16 KiB or an eighth of what it has gained so far. A stated capacity grows at most once a second, by three times that gain.
Each process passes on one chase at a time for each queue that might grow, so the cost is linear, and nothing without a replay.
The event's reason is `starvation`, since the waits form a chain. A new reason would have changed the log's format and the contract.

**What it does not prove.** Nothing records the room that a queue had, so a step can pass it. That is [still open](../bugs/changes/changes-replay-grows-needlessly.md).
And a stated capacity that had grown just before the fault does not grow again behind a stage that is merely slow. That replay ends when the stage has read the backlog.

**My wrong guess** was that a stated capacity needs to grow only if it had grown before. The simulator showed two other cases: a mend that removed a stage, and a placement that put both ends in one thread.
Its check now accepts such a growth only if the chain ends at a source that has given all that any earlier run had of it, and that very queue's writer had got further.

**The first form made a queue four times as large once a second.** A tester (a model) showed that its writer fills all of that, however little the replay lacks. A standing backlog went from 27,000 tokens to
1.6 million in four restarts. Taking the rest back afterwards would come too late, so the steps are small and frequent.

**Kept tokens** that a new reader has yet to take don't hold the frontier back. A stop or a `set` is safe meanwhile, and would otherwise wait for memory. Only a mend waits for them.
