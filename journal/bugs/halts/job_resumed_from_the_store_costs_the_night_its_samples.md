# A job that is resumed from the store costs the night its samples

**Found by** a tester (a model).

**How it showed.** A cancelled job's backlog moved to the store. The job was resumed before its first hole, and ran a little faster than the sky. The night was on time, and became zeros 17 s later. If the job was resumed after a hole, the night was whole.

**Promise.** `docs/live.md`: a stopped job's samples give way, or move to the store, when another job needs the room.

**Cause.** Read. Only a hole makes a halt outlast a resume. Reading from the store frees no disk either, and the move leaves only about a minute of room, however much it has moved.

**Fix.** The halt lasts until the job has read beyond what has moved, too. With no other job at work, it counts as running, so stopped ones give way to it.

**Cost.** Its later samples can give way meanwhile.

**Test.** `halts/_job_resumed_from_the_store_costs_the_night_its_samples`. CI skips it, since a busy machine makes the first hole before the resume. It also showed with disks of 128 s, a backlog of 100 s and a job at 1.3 times real time.

CI skips that script, since load changes which comes first, and no other test covers this fix. Run by hand, it was WRONG before the fix and RIGHT after it, once each.
