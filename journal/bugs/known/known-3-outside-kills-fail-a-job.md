# Five kills from outside failed a healthy job

**Found by** the project itself, which listed it as a known break, and shown by an independent tester (a model), with a stage that takes 5 s a token.

**Cause.** The leader cannot tell a process that kills its worker without a word from a worker that is killed. After five deaths it guessed.

**Fix.** It no longer guesses. After the third death with nothing saved, the job's runs begin up to 1 s apart, and each further death doubles that, up to
10 minutes. Meanwhile the job is `paused`, and its cause names the suspects. The time counts from the last run's start, so deaths that are far apart cost nothing.
`submit` tries at once. A process that ends its worker with a signal or `exit` is still named by the dying worker, and fails its job.

**Tests.** `tests/bugs/known/outside_kills_fail_a_healthy_job.py`, and the drill `a_job_outlasts_six_deaths_in_a_row`. The simulator no longer accepts this ending.

**Cost.** A process that has the kernel kill its worker does so again, at last once in 5 to 10 minutes, until somebody cancels the job. It used to stop after five.
From the seventh kill in a row, a healthy job can wait more than 10 s. Tripling was tried first, and left the drill's job idle for too long after six.
