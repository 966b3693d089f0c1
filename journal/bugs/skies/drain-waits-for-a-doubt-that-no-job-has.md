# A drain waits for a doubt that no job has

**Found by** a tester (a model).

**How it showed.** With no job, three listeners lost power and one never returned. Their antenna was mapped to others. A drain of a former listener then exited 1, since "nobody is copying" its blocks. With 354aa458 it leaves.

**Promise.** A drained worker exits 0 (`docs/promises.md`). `docs/live.md` has it refused only if too few workers or listeners answer.

**Cause.** Read. `backlog` now counts drafts in stretches that no job keeps. This one's `Doubt::Tail` lasts until the third holder answers, and only `give-up JOB` could end it.

**Test.** `skies/drain_waits_for_a_doubt_that_no_job_has`.

**Fix.** Undecided drafts that no job keeps hold a drain up only if no worker that stays has heard that stretch. The refusal says how to go on: `give-up` on a job that reads them, or SIGTERM.

**Left.** Such drafts are not handed on. So the last listener that has them cannot be drained until they are overwritten, and frames that only an earlier one had leave with it.

**Cost** (by reading, not timed). The drain also asks the workers that stay for their drafts. Frames that only the drained one had in such a stretch leave with it.
