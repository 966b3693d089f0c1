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

## Who reads it

timely made 1.01 to 1.40 GB per CPU-second in those same minutes. Our profile had 23% in the kernel clearing socket pages, and 21% in
zeroing tokens on the receiving thread. Both are cache misses on lines that another core last had. Eight workers on 16 cores of a
busy machine, in GB per CPU-second, with timely at 0.94 to 0.98:

| option | result |
| --- | --- |
| a task reads, into zeroed tokens | 0.75 |
| into tokens that are not zeroed | 0.74 to 0.82: the miss only moved to the copy |
| windows of 2 or 8 MiB instead of 512 KiB | 0.84, 0.85, and a fifth more throughput. Not worth four times the memory |
| windows of 64 and 128 KiB, to stay in cache (four workers) | 0.45 and 0.54 against 0.90: I had expected a gain, but wake-ups cost more |
| each worker held to one core with `taskset` | 1.25 |
| **the lane reads, unless it is in a long firing** | 0.99 to 1.14; with `taskset` too, 1.12 to 1.33 |
| and reads tokens of 4 KiB or more directly, not through the read-ahead buffer | no difference |

`vmsplice` would spare the sender's copy and the clearing. Between bare threads it gave 1.84, 2.49 and 2.55 against 1.62, 2.25 and
1.79, at 16, 48 and 256 KiB a write. But a token that is freed while the socket still refers to it would be read as other bytes,
and TLS rules it out between machines, so it was not built. Holding workers to cores by default would hurt on any shared machine.

What is left is the kernel: clearing pages 19%, copying 12%, and waking the task that waits for readiness about 20%. Bare TCP makes 1.5 to 1.8,
so 1.5 times timely would mean doing nothing else, whereas this benchmark also fills and sums every token.

## The targets are missed

The aims are 1.5 times timely and 3 times Flink. Three runs on 16 idle Zen 3 cores, in GB per CPU-second, with the worst in brackets:

| processes | 4b69e7d | 5e600a4 | timely | Flink | over timely | over Flink |
| --- | --- | --- | --- | --- | --- | --- |
| free to use any core | 1.07 (1.02) | 1.07 (0.97) | 0.71 (0.70) | 0.45 (0.40) | 1.39 (1.38) | 2.2 (2.2) |
| each held to one core | 1.21 (1.16) | 1.29 (1.07) | 1.09 (1.06) | | 1.12 (1.01) | |

Making tokens without clearing them (9fa45ed) changed nothing that these runs can show. Nor could room for busy channels (9c8cb80): these kinds
declare no traffic, and it is measured only for a move. An earlier sitting had 1.61 times timely. kahn made 1.03 then, and timely 0.63, so the
ratio moves with the peer's day.

A profile of six workers, each held to a core of a busy Zen 5, has 79% of the samples in the kernel: 21% in waking and switching threads, 15% in
copying and 5% in allocating and clearing pages, with the rest spread over TCP. So with no work at all outside the kernel, the pinned row would be about 1.4
times timely. Only fewer, larger writes or `vmsplice` would cut the kernel's part, and both were turned down above.
