# `kahn run --mend` starts its workers when the mend asks for a stand

**Problem.** A job that has saved past its checkpoint must replay to be mended. `run` mended before it started workers, so it refused such a job, whether cancelled, interrupted or failed on a busy machine.

| option | result |
| --- | --- |
| Start the workers first | Rejected on paper: an interrupted job would go on with its old network, even if it needed no replay |
| After the refusal, start them and mend again | Rejected on paper: the old network would run freely while the second mend is prepared |
| The mend asks for its stand as if workers were up, and `run` starts them on seeing that in the log | **Chosen** |

**What failed.** A job that was cancelled on two workers and mended on one was refused after 60 s, since its replay waited for the old `--workers`. A run that only comes to a stand now takes those that are up.

An interrupted job is mended as a running one is, so its old network gets a little further first: 67 tokens of a paced source, in one run. A rebuilt binary still needs workers of the old build.
