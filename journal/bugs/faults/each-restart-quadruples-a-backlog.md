# Each restart quadruples a backlog

Found by a tester (a model). 36bdd967 does not have it.

**How it showed.** A fork had a fast writer and a slow branch, and its job had no spare. Three kills took that branch's backlog from 27,000 tokens to 91,000, 341,000 and 1,200,000.
It stayed there. By the branch's rate, a `stop` would then take 40 minutes, and not one.

**Promise.** A replay may get back the room that the job had. A grown queue shrinks again (`docs/memory.md`).

**Cause.** This was read. `Capacity::widen_for_replay` asks for four times what the queue holds, however little the replay lacks. The writer fills all of it, and the next restart begins from that.
A full queue now gives back only what is read in 2 s, every 10 s.

**Test.** `faults/each_restart_quadruples_a_backlog`.
