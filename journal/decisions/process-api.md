# The process API and the queue

## Problem

A checkpoint must be able to save a process that is blocked, and a suspended future cannot be saved. Reads must
still be blocking and data-dependent. And the memory promise ("a backlog that fits in half of the memory is never
out of memory") has to hold for 8-byte tokens, so a token may cost at most a few bytes besides its payload.

## Blocking reads

| option | why not, or why |
| --- | --- |
| `async fn read(&self)`, with the future kept between polls | the future borrows the state and the queues, so it needs `unsafe` or an allocation for each firing; and it must still be thrown away at a restore |
| reads return borrowed slices, and `fire` takes the tokens a second time | no reference counting, but every stage says what it reads twice, and the two can disagree |
| **run `read` again from the start when the token has come** | chosen: `read` has `&self`, so it is free of effects, and plain `?` is all the control flow |

Rerunning is quadratic for a join whose inputs arrive one at a time. For the observation's 120-way joins that is
about 7,000 token clones a firing at worst, against a 7 ms firing. `read_row` looks at the queues before it takes
anything, which removes the clones. These were reasoned, not built: the first two fail on safety and ease, not speed.

A `Halt` that a stage ignores still cancels the firing, so there is no way to poll.

Parameters and state are two types. One type was simpler to write, but the leader must declare 15,000 processes
without making 1.5 GB of correlator state, and tables would need rebuilding by hand after a restore.

## Tokens in queues

One allocation for each token costs about 100 bytes, which is 13 times an 8-byte payload. Slices of shared pages
cost nothing, but a token kept in a state would pin its page. So tokens under 1 KiB are copied into pages, with a
4-byte header for each run of equal lengths, and copied out again when read; longer ones are shared. The count
lives apart from the bytes because the allocator would round 512 KiB plus a header up to 640 KiB.

Capacity is counted in payload bytes, as users state it, and memory by a ratio for each channel, which is exact
when its tokens have one size and 1.5 otherwise. Two counters on every channel (payload and footprint) would have
been exact always, and would have doubled the credit protocol.

## Wrong guess

I expected about 15 ns for a 64-byte `add` firing. The first version took 75 ns, nearly all of it in moving the
80-byte token between the queue, `read`, `fire` and the next queue.

## Short tokens

`bench/chains.py chains --chains 200 --threads 2 --size 64`, on a busy machine, one run each:

| version | M hops/s |
| --- | --- |
| a firing for each token | 22.6 |
| forced inlining and an aligned token, plus `EDITS_IN_PLACE`: a run of tokens is copied out, edited and copied in | 64 |
| the page itself moves to the next queue when that is empty | 148 |

Copies specialised for exactly 8 and 64 bytes were part of a trial that reached 44 ns a firing. They were dropped: they fit the
benchmark's sizes and nobody else's, and editing in place avoids the cost instead of trimming it.

## Long tokens through in-place stages

At 4 KiB the chains made only 1.7 times timely's hops. A hop took 133 ns, of which the addition is about 55. Four cores, alternating
with timely (18.6 to 21.5 M hops/s):

| step | M hops/s |
| --- | --- |
| every long token read, consumed, fired and written, which counts its references twice | 30.0 |
| moved from queue to queue, and edited on the way | 36.0 to 37.3 |
| and a source's burst of 31 KiB instead of 15, which halves the clock readings and wake-ups | 40.4 to 42.6 |

With only 16 chains, one to a thread, it still loses at 4 KiB: 89 M hops/s on a Zen 3, against 112 for tokio and 124 for Flink's fused
stages. On the Zen 4 it was level with tokio on four cores, before the last step. A profile there has the additions at 43%, the source's and the sink's
passes at about 13%, moving tokens from queue to queue at 23%, and the scheduler and its clock at about 10%. Flink has no queues between stages at
all. Fusing in-place stages in the same way would need a checkpoint and a probe to see through the fused run, and was not built. kahn is also
timed until its slowest thread ends, which on shared cores may be why 16 chains do worse than 1,500.
