# Changing settings

Re-pointing a beam meant a new job, and 3 s of sky.

## A setting is a parameter, and its position is a count of tokens

A setting cannot be a token: a process cannot poll, so it would need a "no change" for every firing. It is a log record with a position.

| position | why not |
| --- | --- |
| the firing's number | no snapshot has it, so stored checkpoints would lack it |
| the sum of all ports' positions | always moves, but means nothing to a user |
| **tokens read from one input that the kind names** | chosen. Snapshots have it, and in an observation it is the block |

A process's parameters are then a function of its position. A restore makes the changes up to there, and no checkpoint changes format.
The change itself is a save, a fresh instance and a restore. A `set` method in each kind would be quicker, but every table derived from a
parameter would be a chance to differ from a replay.

## Choosing the position

It must lie beyond every firing that anything durable depends on. Sources log how far they are with every checkpoint, but doing that for a thousand beamformers and
filters every second would tax jobs that never change. Instead the leader waits until the run has repeated what matters: sinks have reached their saved bytes, and no
reader is ahead of its writer. Three things escape that:

| what | remedy |
| --- | --- |
| an ended process or sink is never repeated | positions are logged with the first commit after anything ends |
| a run from a light checkpoint may be behind the durable one, in a process that waited for a cheap moment | live and paced jobs log them with each durable checkpoint |
| a run from the durable checkpoint may be behind a light one that could not be found just then | a change drops an earlier run's light checkpoint |

Processes are held one firing ahead for one append to the log. A live block comes every 100 ms, so they seldom reach the hold.
