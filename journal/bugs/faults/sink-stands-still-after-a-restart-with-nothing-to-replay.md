# A sink stands still after a restart with nothing to replay

Found by a tester (a model). 36bdd967 has it too.

**How it showed.** A live job had a backlog of 1.5 MiB on one branch of a fork. A worker was killed while the input rested. The sink on the other branch then saved one token of new input.
By the slow branch's rate, the next would come 20 minutes later. Without the kill it saved all at once.

**Promise.** A job saves again within 6 s of a kill (`docs/promises.md`).

**Cause.** `kahn why` shows that the queue "holds 1.5 MiB of 32.0 KiB": it is restored with its backlog, and with its starting capacity.
The rest was read. Only a process with something to repeat starts a chase, and here the checkpoint has everything. The queue is being read, so it does not count as starved either.

**Test.** `faults/sink_stands_still_after_a_restart_with_nothing_to_replay`.
