# A job failed because the leader's S3 server alone denied its checkpoints

**Found by** a tester (a model) who was asked to break the fix for [a lost manifest](lost-manifest-in-a-bucket-stalls-the-job-for-good.md). That fix caused it, and no release has it.

**How it showed.** The leader's server answered 404 for a job's checkpoints, which two other workers' server gave. After four minutes the job had failed. Nothing was lost.

**Cause.** Every leader outlasted its two minutes of doubt, so the first believed its own server, and no other was asked.

**Fix.** A leader gives way after 30 s of that wait, unless the log already showed the wait when it took the job up. Such a leader stays for 150 s,
so the turns end. The spare checkpoint gets a hand-over of its own.

**Test.** `operator/denial_to_the_leader_alone_fails_a_job`. The lost manifest's script is unchanged.

**Cost.** A manifest that is truly lost is given up about 35 s later.

**Limit.** Only one other leader tries. If both use servers that deny both checkpoints for minutes, the job still fails, and `submit` resumes it.
