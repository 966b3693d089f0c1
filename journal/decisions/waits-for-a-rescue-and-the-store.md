# A rescue ends on lack of progress, and a live job outwaits its store

## The rescue

**Problem.** The run that checkpoints a job just before its failure got 5 s in all. A slow restore used that up, and the job could then not be mended without its old build.

| option | result |
| --- | --- |
| Always 60 s | A replay that needs the failing firing never ends, so such a failure would be reported a minute late |
| Go on while anything fires | An endless pipeline beside it would keep it going for ever, and a restore shows no firings |
| Go on until what is left to replay has not fallen for 60 s. Stop after 5 s only if it lacks workers, or a sink is stalled and a process stands at its failing firing | **Chosen.** The others were rejected on paper |

**Wrong guess.** That a stuck replay always stalls a sink. A `write_file` that is itself the failing process reports no stall, and its job failed only after 63 s. So a stopped process that has something left to replay
now counts too: `clients/failing_sink_keeps_its_job_paused`.

A mend's own stand keeps its 60 s, since that bounds how long a night stands still.

## Checkpoints that the store denies

A live job failed once both were missing, and then needed a person. It now waits as after a temporary error, and tries both again. The first try looked with no pause, since that wait came only after the manifests were read.
A leader that has had to wait after finding a checkpoint missing also reads it again before it falls back.

A mended job with no live input [waits too](../bugs/operator/mended-job-fails-while-its-checkpoints-are-denied.md).

**Cost.** A job whose checkpoints are truly lost waits until it is cancelled, and logs three events every 8 s.

## A worker that cannot download

The workers' tries are puts, so they passed. Now a read that fails for 30 s, while those tries pass without a break, moves the job if it fits on the others. The worker is a suspect for a doubling time, since no try could clear it.
It is not limited to one move, so that a second bad worker does not stop the job. I had thought a move harmless when reads fail for all, but it rolls the job back.
So the leader has the other workers, one at a time, make that very read, and moves the job only if it still fails 5 s after one has succeeded.
Reading the tries back (argued, not built) would need no message, but says nothing of one locked object, or of a path that fails only large downloads.
A night's reads from holders don't count: another worker would wait too, and a rollback would need samples that may be about to be given up.
