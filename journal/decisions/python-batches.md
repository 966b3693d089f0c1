# Python in batches

## The problem

A firing of a Python stage cost 76 µs, against Bytewax's 2.1, and keyed totals of JSON lines ran at 8,000 a second, against 197,000.
Each firing was an exchange over a socket, and three quarters of that was waking the other side's core.
[The first design](python-stages.md) had said that batching would not help, since a reader runs as soon as it has one token. That is true only of long tokens.

## The design

One request offers Python the tokens at the front of each input. Python fires until it lacks a token, an output has no room, or 2 ms have passed,
and says how many it took. Only those leave their queues. So the detector, `stop`, mends and checkpoints see a burst like any Rust kind's, and the limits that the shard already puts on a burst
(settings' positions, permits, a stop's end, a doomed process) hold with no new code. A batch never finds an input's end: the ordinary read does.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| where a batch runs | in the shard, as a burst | Outside it, on copies of the queues. Every position that is asked for during a long firing would then be a range |
| what counts as quick | the time that Python reports for its firings | With the exchange counted, a busy machine takes every firing for over 100 µs. It is then never batched, and never found to be quick |
| how long a batch is | Python looks at the clock after each firing, for about 0.05 µs | A count from earlier firings. A stage that turned slow would hold the thread for thousands of them |
| a stage that chooses its reads | each input offers twice what was last taken, if some were left | Offering all copies a backlog for each token of the other input |
| a firing that raises | its writes are dropped, the earlier ones go on, and the error comes with the next firing | Failing at once, which I built first. A stage before a `slice` then failed its job with a firing that nobody needed |
| a firing that crashes Python | a word of shared memory has its position | The batch's start. The run that stops before the failure would try up to 4,096 firings, each with a save and two restores |
| waking Python | the socket | Spinning on shared memory takes two cores for each thread. Not built |

A stage that keeps a token is found after its batch, since no token of a batch overwrites another. Each still begins on a multiple of 64 bytes.
The five firings that are tried twice are batches of one.
