# Guests: moving many seats at once, to busy workers

**The problem.** At full size one machine in ten or twenty is always slow, and the job runs at their pace while the rest are two thirds idle.
A [fluid model](a-copy-of-a-late-seat.md) kept up only if about one seat moved each second, twenty at times, and to busy workers.
A [life](lives.md) needed an idle spare, went only once every vacancy was filled, and abandoned the checkpoint. None was then ordered or committed until
no writer was behind its reader. With a move a second, a live night would never have freed its disks.

The choices below were weighed by argument. Only the chosen ones were built, so no figure compares them.

## Several seats on a worker

A worker already knew its runs by `Tenure`, a run and a life. It has at most one first life in a run, and later lives have numbers of their own,
so that names a guest too. Directives and counters now carry it, and news always did, in its number. Two tenures share a lane as two jobs do, and letters between them skip the socket.
All the seats of a worker have one keeper, as far from it as before. So keepers are paired anew only when a worker gains its first seat or loses its last.

The simulator found one hole at once. A new life sent letters while it was being built, to life 0 of each seat, at the worker that its plan named.
That worker could have another seat's life 0, and the letter went there. A later life now sends nothing until it knows the others.

## Each life by itself

| option | outcome |
| --- | --- |
| name lives in the order of the log, as each is ready | Not built. One slow restore holds up all later ones |
| name only those that are ready | Not built. Epochs would no longer be the log's, and proofs of deadlock rest on that |
| name all that are logged, and list those that still restore (chosen) | A shard parks its letters for those. To all else that is a slow link |

A seat that only moves does not pause the job, and logs its own `move` event. Moves do not count towards a seat's two lives between checkpoints.

**Changes.** A `stop`, a `set`, a mend, a sink's ending and a deadlock each need a moment when no writer is behind. Moves yield to them, so they wait only for the replays under way.

## A checkpoint that spans a move

The first design let either the old life's part stand, if it was durable, or the new one's. But a part is open from the first snapshot of its seat to the last,
which follows the slowest seat of the job. A late seat is open longest, and its floor may be beyond the snapshots that its readers have matched.

| option | outcome |
| --- | --- |
| a move waits until its seat's part is durable | Not built. By reckoning, no seat could move for 15 to 40% of a night, and late seats would prolong that |
| moves abandon checkpoints, and pause when one is 20 s overdue | Not built. The pause falls on the slowest 1% of the lag |
| the new life takes all snapshots again | Wrong. Its markers may be beyond the old ones, and the tokens between are gone |
| the checkpoint is made of both lives' snapshots (chosen) | below |

Once the next life is in the log, the old one *retires*. It stops, says where, lists the processes that it has saved with their markers, and stores those snapshots as a short part.
The next life goes without waiting, gets that list with its order, and saves the rest. Writers repeat their markers to a new reader, after the kept tokens that they could not save.

Four things had kept this from being safe.

- **The log must know how far the job has come** before a checkpoint is committed, or a `stop` could fall before it. That needed a survey with nobody behind. The retired life's
  final positions are now logged, and those with any survey are a bound. After a real loss the old rule holds, and moves yield if the last checkpoint is 20 s old.
- **Its sinks' last output is never committed,** so the checkpoint waits until the next life has saved as much.
- **It frees no input that a new life reads.** The leader lowers the old part's offsets to the new life's floor.
- **Two lives share no checksum** on a channel within a thread, unless that is a running one. Such a port has none, and a restore then compares nothing there.

A move still costs the checkpoint if the old life does not answer in 9 s, has an ending that is in no floor, or is saving its own unsent backlog; or if the new one has read past
tokens of a loop that were yet to be saved. A new leader gives up the one under way, if the run has had lives.

## What a move costs the others

On a replay of 400 slow machines, the first build made things worse: at seven moves a second, workers fell silent. Each move was treated as a new leader's start.
It sent every seat four directives, asked every shard for its whole load, and polled all with surveys until the replay was over.
Now only the new life is briefed, and lives that go together share one message to the rest. Loads are read at most once a second amid moves, and nobody is surveyed until a second after the last, unless something waits.
In the simulator, 93 moves among 40 seats cost 4,872 directives, or 1.3 for each seat and move. Each still restarts every shard's search for deadlocks.

## A lost worker with no spare

Its seats go to the busy workers with the fewest seats, if their threads' firings would then take at most 80% of the time. A job on fewer than eight workers
restarts as before, since that spreads the work evenly and sets little more back. Neither number was tuned.

## What was seen

In the simulator, 1,500 seeds with plain moves at random, amid the usual faults, had 28,926 lives, 11,421 of them as guests. They committed 29,387 checkpoints,
of which at least 1,189 had parts of two lives of a seat, and gave up 1,379, mostly for the faults. None saved a wrong byte. Ten failed:

| seeds | what | state |
| --- | --- | --- |
| 1 | a new leader gave an heir its legacy with no order, and the next checkpoint lacked a snapshot | fixed |
| 8 | with 1 to 3 MB of memory, a move found floors, kept tokens or room gone, and the job restarted | fewer, since a move needs the seat's own floor; open |
| 1 | a worker and its keeper were both unheard, so the next life began from the floor of the life before, and the job restarted | open |

The drills found three more. An heir that got its legacy, and lost its leader before the order, applied it to the next checkpoint, which then lacked snapshots. A legacy now has its number, and the leader counts the snapshots.
A drained seat began from the floor of its life before, since that was on a worker that stayed; the latest life now comes first, and its keeper must deny having its floors before older ones count. And a new leader took a former keeper's copy, an old bug which the log now prevents.

A reader that had no marker yet saved tokens beyond it, since a repeated marker can follow those. A restore then called the job not deterministic, and within one thread would have
repeated the tokens. It showed in 2 of 150 drills with mends. Such a checkpoint is now given up, and the checker looks for it in every one.

**My wrong guess** was that a reader with no checksum agrees on one as it attaches. It does so only once its writer has caught up, and a floor from before
then failed a sound job as not deterministic. It now states none until then.

On real processes, with eight idle workers and no spare, a killed worker's seat ran again as a guest after 32 ms, and the two seats of its host after 14 ms. That is one run, and says nothing of lag at size.

## Still open

- With little memory, a guest's arrival can make its host drop kept tokens or floors just as another seat moves. The job then restarts from its floors.
- The log keeps a number for each life of a run, to find stray output. That is about 20 bytes a move, until the run ends.
- Every seat gets the whole list of lives for each move.
- A recovery's `replaced` names one heir for a worker that had several seats.

## Found on real workers

- **`Job::sinks` is keyed by a sink's number, and a mend shifts process ids.** A takeover read the keys as ids, and compared a sink with
  another's output. `Job::sinks_by_process` is now used. The simulator missed it, since its mended jobs always run with their old ids.
  No kept test has a copy after such a mend. `findings/stalls.rs::saved` still reads by process id.
- **Slow seats made a live job's checkpoints rare,** now that a move abandons none. After a move the next is quick, if the last was
  ordered over 20 s before. That has not been measured.
