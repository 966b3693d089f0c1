# Changing settings

Re-pointing a beam meant a new job, and 3 s of sky.

## A setting is a parameter, and its position is a count of tokens

A setting cannot be a token: a process cannot poll, so it would need a "no change" for every firing. It is a log record with a position.

| position | why not |
| --- | --- |
| the firing's number | no snapshot has it, so stored checkpoints would lack it |
| the sum of all ports' positions | always moves, but means little to a user. It is now used [outside lockstep](#which-inputs-count) |
| **tokens read from one input that the kind names** | chosen. Snapshots have it, and in an observation it is the block |

A process's parameters are then a function of its position. A restore makes the changes up to there, and no checkpoint changes format.
The change itself is a save, a fresh instance and a restore. A `set` method in each kind would be quicker, but every table derived from a
parameter would be a chance to differ from a replay.

## Which inputs count

With one input counted, a stage that had done with it never got a change, though `set` exited 0. Three scripts showed that. All options but the last were weighed on paper.

| position | why not |
| --- | --- |
| the first input's, and then "its end has been found" | The end is found in the middle of a firing, so runs would differ. It does nothing for an input that stays open |
| that of the first input that cannot end | It does nothing for a stage that chooses its reads |
| the busiest input's | It stands still after a long table, until the stream has caught up |
| a second position beside the first | Holds, bounds, plans and mends would each need pairs |
| **the sum of all inputs, outside lockstep** | Chosen. It moves with every firing that reads, and snapshots have it |

In lockstep a position is a time that lanes share, such as a block, and a sum is not. So the first input still counts there, and the miss remains. A job's first change logs
which count it uses, so a job that an earlier release has changed keeps its positions.

**Cost.** For a process with several inputs the position is a larger number than before, and a change can come between two reads that used to share a value. A mend that takes an input away is refused if the
sum would fall below a change's position.

**Wrong guesses,** which a tester (a model) showed. The client at first logged which count a change uses, so an earlier release's client or workers gave a wrong answer; now the leader logs it with the position. And the mend
was at first refused only for changes that had been made, so one that was a token ahead came 490 late.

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
