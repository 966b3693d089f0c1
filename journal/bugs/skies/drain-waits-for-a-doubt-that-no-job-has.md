# A drain waits for a doubt that no job has

**Found by** a tester (a model).

**How it showed.** With no job, three listeners lost power and one never returned. Their antenna was mapped to others. A drain of a former listener then exited 1, since "nobody is copying" its blocks. With 354aa458 it leaves.

**Promise.** A drained worker exits 0 (`docs/promises.md`). `docs/live.md` has it refused only if too few workers or listeners answer.

**Cause.** Read. `backlog` now counts drafts in stretches that no job keeps. This one's `Doubt::Tail` lasts until the third holder answers, and only `give-up JOB` could end it.

**Test.** `skies/drain_waits_for_a_doubt_that_no_job_has`.

Open.
