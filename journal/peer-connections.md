# Who writes to a peer's socket

## Problem

With a capacity of one token, every token costs a round trip, and `reader_ends_early` makes 100,000 of them. It took 22 to
27 s on a busy machine, of the 45 that it is allowed. Each direction woke three threads: a writer task, the peer's reader
task and the peer's lane.

## Options

Alternating runs on a busy 32-core machine (load about 50):

| who writes | `tokens_in_flight`, 20,000 hops | corner turn, GB per CPU-second |
| --- | --- | --- |
| a task, fed by a channel (b4a0c36) | 4.0, 3.7 s | 0.66, 0.62 |
| **the lane itself**, and the task only when the socket is full | 3.5, 3.4 s | 0.70, 0.66 |

Spinning before a lane parks would save another wake-up, but must cover the peer's whole turnaround, on cores that other
workers may need. It was not tried.

## What is left

timely made 1.01 to 1.40 GB per CPU-second in the same minutes. Our profile has 23% in the kernel clearing socket pages, and
21% in zeroing tokens on the receiving thread, which misses the cache on lines that the lane last read. Receiving on the lane,
and smaller windows, are the next things to try.
