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

## What each part gains

All was timed on two cores of a machine with a load of 80 to 300, so like runs differ by up to a half. [The manual](../../docs/performance.md#python-stages-and-other-interfaces) has the final figures.

| step | what it changed |
| --- | --- |
| batches alone | 8 B went from 76 µs to about 3. Tokens of 48 KiB came two to a batch, and took 119 µs |
| a quick writer goes first, for up to 1 ms; a full queue of under 64 tokens widens, up to 1 MiB | 48 KiB came 17 to a batch, and took 35 to 50 µs. The last release took 59 to 115 |
| like tokens are the rows of one array | making one takes 0.06 µs, and 0.25 by itself |
| a number is packed without NumPy | not timed alone |
| the table of ports is remembered, and a plain stage skips the choice of inputs | a batch of one went from 14 to 7.8 µs in Python |

Queues widen by tokens and not to a fixed size, since 512 KiB of short lines before a slow stage would hold a `stop` up for minutes.

## What it costs, and what is left

- **A token that comes alone takes longer:** a loop with one token took 47 µs a lap on one core, against 36, and 80 to 90 on two, against 45 to 68. Python's part is 7.8 µs when its code is in the cache, against 4.4. That is lost in the 59 ms from `feed` to saved output, but not in a tight loop.
- **A quick stage outruns the saving of its output.** When it raised, the last few thousand outputs were not saved, where single firings had left none. Letting the thread's other processes go first did not mend that. The failure now waits 250 ms. A crash still loses its own batch's outputs, until a mend.
- **Long tokens gain nothing.** A token is copied three times, and crosses between cores twice. At 512 KiB the worker's two copies took 270 µs of a profile on two cores, and the whole firing 130 to 220 µs on one. Only queues in shared memory would spare them.
- **Bytewax is three times as fast on a bare addition.** About 1 µs of ours is the loop, the clock and `write`, in Python. Only a native extension would take that away, and [the package has none](python.md).
