# Which spare a new leader picks

**The problem.** In [ten minutes on 100 workers](../measurements/why-the-night-fell-behind.md#ten-minutes-on-a-quarter-of-the-array), the second leader gave one seat
to four machines in turn that the first had left as too slow, while other spares stood unused. That cost 25 s of lag.

A leader already preferred a spare that had never lost a seat. But it knew that only in its memory, and only for one run.
Why the slow ones then came first was not traced. A job with antennas prefers listeners, which would explain it if the unused spares were none.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| heed the time that a machine's host withholds | a machine that has been left is idle, so it may show little. Quotas and other programs don't show at all |
| each worker reports the seats that it has lost | it needs a new field in every heartbeat, and a list on each worker |
| read the `move` events | they name addresses, and leave the log with their chapter |
| **the log keeps who has lost a seat** | chosen: `Job::unseated`. It follows from the `Life` records, so there is no new record or message, and the leader's own list is deleted |

The list outlasts a run, and a whole restart now ranks its newcomers by it too. It has the latest 256 workers.

## Result

In `a_new_leader_gives_no_share_to_a_machine_that_was_left_as_slow`, a job has four of ten machines. One slows and is left, the leader dies, and then others do.
These are the needless moves in 24 seeds. It has not run on real machines.

| then | before | now |
| --- | --- | --- |
| one worker dies | 3 | 0 |
| a worker dies with its keeper, so the job restarts | 5 | 0 |

## What it does not remember

- A worker that starts again has a new id, and counts as sound.
- A move by a whole restart, as of an unpaced job, is no life. Only its leader knows which machine was slow then.
