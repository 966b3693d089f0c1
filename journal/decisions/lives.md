# Replacing one worker while the others run on

**The problem.** Any failure or drain restarted every process of a job. On the full array a kill put beams 5.4 s behind for
31 s, since after a restart all must catch up and the slowest of 400 machines sets the pace. A model ranked new lives well
above cheap restarts, a live handover and twins. This is the leader's part: `core/src/leader/job/{seats,replacing}.rs`.

**The order.** The leader logs the life, has the seat's floors sealed, and plans the seat from them and from the log. It tells
the others only once every new life is ready, or their first messages would be lost. Telling of all at once also leaves one
epoch for the whole run, which is the log's.

**A new epoch is treated as a new leader is.** Every directive could already be repeated, so nothing is kept to brief a new
life with. The leader forgets the survey, the round of holds, the checkpoint under way and the lost seat's endings, and briefs all
workers again. So surveys, holds and permits carry no epoch.

The choices below were weighed by argument. Only the last column was built.

| question | not chosen | chosen |
| --- | --- | --- |
| who refuses an old life's output | the log, by a life in each save. The leader is the log's only writer of saves, so that would refuse nothing that the leader could not. It would not do alone either: the old life must not be told that its output is committed | the leader takes no news from a link that has no seat, and a new leader no report of a life that the log has ended |
| a life's plan | keeping the run's plans. A new leader has none, so planning would be needed too | planning that seat again, with the same slots |
| when a seat has had too many lives | three in 10 s. Or the count of deaths alone, which any saved output clears, and the other seats go on saving | two between durable checkpoints. The third failure restarts the job |
| lives that abandon every checkpoint, until live input fills the disks | no moves after 45 s or 90 s without one, which does nothing about failures | the one after an abandoned one has no rest and doesn't wait for cheap states, and a drain waits for it |
| which end of a broken path goes | always the far one, so a bad worker costs a spare for each of its peers | a suspect, or else the end with more broken paths. The end that stays is a suspect at its next |

**What was seen.** A worker of three was killed in a paced night of six antennas. A spare ran in its seat 68 ms later, and all 272 sinks
had the reference's bytes. That is one run, and says nothing of lag at size.

Of the simulator's first 30,000 seeds, those with a spare and a fault were run with lives on. They had 3,922 lives, and ten failed:

| seeds | what | state |
| --- | --- | --- |
| 1 | a live source that is restored as over tells surveys that it is at 0, so a stop fell behind it | fixed: such floors are not used |
| 5 | the floors lack tokens. In the one that was traced, a life began from a copy of a floor that had been given up | open |
| 3 | a worker has queues outside its budget | the checker's: it took the budget of a replaced life, which a paused worker had built after its successor |
| 1 | live input is freed beyond what the checker allows, after a new life's source ends as stuck | open |

**My wrong guess** was that a survey which finds no writer behind its reader knows every source's position.

**A writer could stay behind for good.** A fork had run 50,000 tokens ahead on one branch, since the other's window between two workers had widened.
Restarted from floors on one worker, it had room for 4,096, and that branch waited for a slow source, which is no deadlock. So `stop` hung, as
`operator/stop_hangs_after_a_kill_with_a_sink_of_two_inputs` showed. Such a queue now widens. [A later rule](room-for-a-replay.md) covers every queue that holds a replay up.

## Making lives last a night

Lives became the default, and the option that turned them on was deleted. Three things would still have restarted a long night.

**Spares ran out.** Workers knew a run by its number, so one that had been replaced was no spare until the next run. A frozen or slow
worker keeps its process, so each such fault used one up for good.

| option | outcome |
| --- | --- |
| wait until the worker says that its old shards are gone | Not built. It cannot know what a neighbour's connection still holds for them, and a hung firing never goes |
| put the receiver's life in each message, and a generation in each report | Not built. Firings, saves, disk replies and crashes come back by run too, so each would need its own check |
| know a worker's part by run and life, a `Tenure` (chosen) | All of those are dropped by the code that already drops an old run's. The log's list of replaced workers went |

Two things still name a worker. Its news is numbered from its life times 2^32, so the leader can tell an earlier life's. A broken path comes with
the epoch, since workers repeat that news to each new leader. A spare that never lost a seat is preferred, and one that has missed a heartbeat comes last.

**A new leader could replace only one seat.** It took the processes that nobody reported to be that seat's. Floors now come with their
processes, so any number of seats is known. A life counts against its seat, and a death against its processes, only once the plan is sent: a rack's
spares die with it, and are found dead one after another.

**A drained leader left before its successor ran.** The next leader found a life that was logged and never planned, and no second spare.
That restarted 5 of 24 drilled nights. The leader now stays, and such a life goes to the same worker again.

**Planning.** A life's plan needs the windows of the channels that it reads, and those follow from their writers' whole plans. In a corner turn that is
every worker. The leader now keeps the windows, 8 bytes a channel. A new leader has none, and plans everything for its first life.
CPU time of one plan on 400 workers, three runs each, on a busy machine at opt-level 2:

| graph | all seats, as before | one seat | 20 seats |
| --- | --- | --- | --- |
| 14,942 processes, 125,890 channels | 175 to 214 ms, for each lost seat | 5 ms | 10 to 11 ms |
| 27,294 and 247,802, with two polarisations | 363 to 419 ms, likewise | 11 to 12 ms | 20 ms |

Choosing a spare also summed every channel's memory, 5 to 18 ms for each one tried. That is now done once for a graph.
A new leader decodes the graph in 47 to 111 ms.

**The simulator's rescue.** Its bound of 60 s had been lifted, since a replay with trial firings took longer. That was the simulator's doing: it
tires a process that fires more often than the reference, and it counted the trials. It no longer does, and the bound is back.

**A stop undid a deadlock.** A true deadlock stopped its members, and then a worker died. Its source went back to 0 and was closed at once, since nothing
had read its token on another worker. A stop then cut it at 0, where the reference has no deadlock, and the sink still ended as stuck.
A proof is one more thing that is never replayed, so the sources' positions are now logged before its members stop. Only runs with floors pay that survey,
since a process that keeps its shard would hold it up.

**A move for slowness restarted a job with no fault,** in 2 of 40,000 seeds: the seat's floors were of no use just after an ending, or its plan did not fit the spare.
A slow worker now keeps its seat unless the plan fits, and until a checkpoint has followed the seat's last ending. Floors are checked only once they are
sealed, so that can still happen, but seldom.

**A growth without a deadlock** was the checker's mistake. A worker that is cut off just as it is told of a new life stays with the old one, which the checker no longer watches.
At first it judged no growth whose cycle passed through such a life, and nothing that such a life found. It now keeps a picture of each epoch, in which the old life runs on, and judges them all.

**A leader that had been cut off for 2.3 s restarted a job.** It waited while most workers were silent. But their connections came back one by one, and once a quarter
had, it gave up the other 11 of 14. They now get 3 s from then, and 9 s in all.
A cut of 5 s or more still restarted it, since the links themselves then time out.

| option | outcome |
| --- | --- |
| keep a member whose link has timed out | Not built. Nothing is saved for as long as the cut lasts |
| the leader steps down | Not built. It would find its own name in the log, and claim the lead again |
| a leader that hears none of three or more others writes nothing from 1 s to 4 s of that silence (chosen) | The standby takes over at 3 s, by the usual rule. Real workers had 160 cuts of 7 s and no restart. If the others are really dead, only its own output waits |

**Seeds.** Of 50,000 fresh ones at cfccf312, four failed, none on its output. In three a move found that a neighbour no longer had its kept tokens, and the job restarted with no fault.
Each shard's load now names the seats for which it has dropped tokens, and those are not moved for slowness. In the other (3010991) the floors lacked tokens.

Of 100,000 more at 1edd21fb, six failed, and a later batch added a sixth kind. None had wrong bytes.

| what | cause | change |
| --- | --- | --- |
| a growth without a deadlock, twice | see above | the checker |
| a move restarted a job | a checkpoint had passed a sink's end, but the floor had not | a shard's load says so, and the seat stays |
| a process was blamed for three deaths, and had had two | the second of two at once came before the log had the first, and began the count afresh | the leader remembers what it has counted |
| the floors lacked tokens | a life had no memory for a floor and released its input. The next began from the floor of the life before | a keeper that hears of no floor drops earlier lives'. A former keeper may still offer one; attaching then fails, and the job restarts |
| a pause for nothing | the replay before a failure [may go on while it gains](waits-for-a-rescue-and-the-store.md), but the checker allowed 60 s in all | the checker measures the gain for itself |
| a mended job kept its used input | a checkpoint had the source's end, and only a floor its reader's | the reader [reports where it closed](endings-count-with-a-checkpoint.md#input-that-a-mend-has-unread) |
