# A flapping link failed a healthy job

**Found by** an independent tester (a model). A link reset its connections every 3 s. The job ended `failed`, blamed for killing workers that were all alive.

**Cause.** A closed connection counted as a death, and five deaths with nothing saved failed the job.

**Fix.** Deaths fail no job ([known 3](known-3-outside-kills-fail-a-job.md)), but a false count would still space its runs. So the log names each worker
that is counted. A worker counts once, and not at all while it is up. This is in the log because such resets also change the leader.

**Test.** `tests/bugs/known/flapping_link_fails_a_healthy_job.py`.

**Cost.** A new kind of change in the log, `Died`.
