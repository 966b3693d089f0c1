# A job waited for larger workers that were up

**Found by:** the simulator, in 2 of 60,000 fresh seeds.

**How it showed:** It stayed `paused`, as one that "does not fit on the 2 workers that are left", with every worker well.

**Cause:** It had run on larger workers, which another job now used too. The largest workers were tried only for a job that would
otherwise stop, and not for one that would wait.

**Fix:** They are tried for both. The job then runs there, or says that it waits for other jobs' memory.

**Test:** The simulator's check "a job lacks workers that are well". Both seeds pass. There is no drill.
