# `init --moved` accepts a copy without a backlog

**Found by** a tester (a model).

**How it showed.** A store was copied without a job's `backlog` folder, which has the only copy of those samples once the disks have gone round. `init --moved` exited 0.

**Promise.** `init --moved` checks that the copy has what the jobs need.

**Cause.** Read. `Journal::objects` lists only the lanes.

**Fix.** `Journal::objects` names the moved blocks that the job still needs.

**Cost.** None.

**Test.** `halts/moved_accepts_a_copy_without_a_backlog`.
