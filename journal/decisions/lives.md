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
| a life's plan | keeping the run's plans. A new leader has none, so planning would be needed too | planning again, with the same slots |
| when a seat has had too many lives | three in 10 s. Or the count of deaths alone, which any saved output clears, and the other seats go on saving | two between durable checkpoints. The third failure restarts the job |
| lives that abandon every checkpoint, until live input fills the disks | no moves after 45 s or 90 s without one, which does nothing about failures | the one after an abandoned one has no rest and doesn't wait for cheap states, and a drain waits for it |
| which end of a broken path goes | always the far one, so a bad worker costs a spare for each of its peers | a suspect, or else the end with more broken paths. The end that stays is a suspect at its next |
| a worker that comes back | letting it have another life in the run. Workers know a run by its number, so reports of the old shards would pass for the new ones' | it is a spare again from the next run |
| the leader dies with a seat of its own | logging the layout, which is 15,000 slots | the processes that nobody reports are that seat's, and its floors have their threads. With two such seats the job restarts |

**What was seen.** A worker of three was killed in a paced night of six antennas. A spare ran in its seat 68 ms later, and all 272 sinks
had the reference's bytes. That is one run, and says nothing of lag at size.

Of the simulator's first 30,000 seeds, those with a spare and a fault were run with lives on. They had 3,922 lives, and ten failed:

| seeds | what | state |
| --- | --- | --- |
| 1 | a live source that is restored as over tells surveys that it is at 0, so a stop fell behind it | fixed: such floors are not used |
| 5 | the floors lack tokens. In the one that was traced, a life began from a copy of a floor that had been given up | open |
| 3 | a worker has queues outside its budget | open, not traced |
| 1 | live input is freed beyond what the checker allows, after a new life's source ends as stuck | open |

**My wrong guess** was that a survey which finds no writer behind its reader knows every source's position.
