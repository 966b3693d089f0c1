# Lag by hop

## The problem

On 400 workers a beam was saved 3.4 s after its sample, and nothing said where. Two investigations each needed a throwaway build, and half a second stayed unexplained.
The answer has to be cheap for 27,000 processes, and cost a job with millions of tiny firings nothing.

## Options

Only the last was built. The others were judged on paper.

| option | for | against |
| --- | --- | --- |
| A stamp on every token, or a marker every second | Needs no word from kinds | A new message on 34,000 to 102,000 channels, marks in every backlog, and work in the path of every firing |
| Each queue's waiting time | Local | Many queues hold a backlog by design, and a barrier's wait shows in the wrong queue |
| Positions, looked at once a second | No work in a firing | Samples come in rounds of 0.4 s. A look every second meets two phases of that, so a hop of 50 ms is lost in an error of 0.1 s |
| Declared `traffic` as the time of a position | No new API | It is an estimate. An error of 1% looks like a job that falls behind by 36 s an hour |
| **A kind states its `step`, and the shard times each write** | Exact, with no message. Other jobs pay one comparison a burst | Only such kinds appear |

A token's index times its step is its last sample's time, and every shard knows the job's age. Output is timed by its worker, for any sink.
Each process keeps a mean that fades over 3.5 s, so that one `status` is enough. Shards sum these by stage, and the leader notes whose is the greatest.

The worker that others wait for is the one furthest above its stage's mean. After a barrier all processes are equally late, so the culprit stands out only before it.

## What went wrong

The step was first that of the first output. A beamformer writes a token for each packer there, and showed no lag at all. It is now the last output's.

## Limits

A shard learns the job's age from the leader's order to go, so one that gets that late shows less lag by as much. An unpaced job has no clock to be late by: shards report
up to a second apart, in which it moves on by more than the differences that matter.
