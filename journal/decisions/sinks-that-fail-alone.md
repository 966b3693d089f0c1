# Sinks that fail alone

## The problem

A temporary error restarted the whole job from its checkpoint, again and again. While one sink's destination was down, a branch that shared no channel with it saved
nothing, and a mend that removed the sink failed after 60 s, since no run lasted until a stand.

The hard part is that a sink has read tokens which it has not synced. When it fails, those have left their queue, and its state is past them.

## The options

Only the last was built. The others were worked through against the code.

| option | why not |
| --- | --- |
| save the sink's input in the store, and let it follow that | every healthy sink would write all its input twice, and mends, `set` and freeing would need a second kind of position |
| keep what it has read since its last sync, and put that back in the queue | a reader's position would go back within a run. Credit, the detector's proofs, the checksums of a reader that is ahead, and spilling all rely on that never happening |
| keep those tokens inside its saved state | a new stored format, and tokens that a mend's checks of types and sizes cannot see |
| always sync before tokens leave the queue | a healthy sink would sync and be pickled for each permit, up to 200 times a second in place of 4 |
| handle only errors of `start` alone | a locked database, or one reached by HTTP, connects and then fails in `fire`, so each try would still restart the job |
| **restart once, and from then on sync before tokens leave the queue** | chosen |

A sink that has never had a temporary error runs as it did. After one, the leader sets it apart in the job's later runs. The shard then holds only its last synced state, and its code runs
in attempts, on another thread and on copies of its tokens. So to checkpoints, floors, freeing, the detector and spilling it is only a slow reader, and no stored format changes.

- **Attempts have their own thread, and their own Python.** A locked SQLite holds a try for 5 s by default, and a silent server for longer.
- **A fresh start stays on the shard's thread,** under the guard that keeps it from clearing a later run's output. Until then the sink's snapshot says that it is a first one, and its shard has no floor.
- **A stand does not wait for a sink that is down,** as it does not for one that hangs. The mend's own checks are unchanged: the tokens that the sink may have written must stay as they are.
  A changed sink writes them again from its checkpoint, with no `--keep-state`, since redirecting it is the purpose.
- **A `set` lands beyond all that any attempt or earlier run was offered,** so it need not wait for the sink either.

## What it costs

Measured on two cores with an unoptimized build, two workers, and a Python sink on SQLite that another connection had locked.

| | |
| --- | --- |
| the one recovery | 20 to 25 ms, in a job whose only Python stage is the sink |
| a `set` before three sinks that are down; removing one; redirecting one | 0.2, 0.5 and 1.6 s |
| a backlog of 30 s at 13 MB/s, on workers of 400 MiB | it went to disk, and the table had every row 16 s after the lock was gone |

No queue grows for a reader until that has stood still for 2 s. At first the sinks beside it on a fork waited that long: at 1.2 MB/s the first growth came 2.3 s after the restart.
So its queue now gets the slack of one that waits for permits, up to 16 MiB. No more is given beforehand, since a generator with no other reader would fill the memory.

## Wrong guesses

- Connecting first ended with a `sync`, as an ordinary start does. With every third call failing, the simulator showed that connect, sync, fire and sync never all passed.
- A stand at first ignored such a sink wholly. Just after a restart the tokens that it had been permitted had yet to be written again, so a mend before it was refused for nothing.
- A delay of 2.1 s for the other sinks turned out to be `kahn status`, which takes two samples when there is a stall.

## What is left

- The leader keeps the set in memory. After a mend, or a new leader and a restart, a sink that is still down costs one more recovery, which waits for its try to fail.
- A sink stays apart until then, and syncs for each permit, each 4,096 firings or each MiB.
- A freeze drops the attempt that is under way. So a mend that gives even a healthy one another input can be refused, and must be tried again.
- Its Python is not reserved beforehand, beyond the one that its thread has.
- The built-in `write_file` takes no permits, so its temporary errors still pause the job.
