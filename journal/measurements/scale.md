# From 32 workers to 1,000

## How it was measured

`bench/scale.py` runs the full-size observation (14,235 processes) at about a tenth of real time, with TLS, on 26 cores of a
32-core AMD EPYC that other work kept at a load of 20 to 400. Times mean little there, so it counts. The store was a
directory. Nothing here was run on separate machines: what concerns etcd, S3 and slow paths is reasoned, and says so.

| 400 workers, 30 blocks, integrations of 12 | before (4945f33) | after 8dcdbde and 5b0e933 |
| --- | --- | --- |
| connections | 51,461 | 32,988 |
| packets a block | 290,000 | 185,000 |
| detector's CPU, bytes | 1.87%, 0.93% | 0.62%, 0.06% |
| starvation growths | 2,007 | 1 |
| log records a second | 45 | 5 |
| packets a second of an idle worker, after the job | 296 | 9 |

Both saved the same bytes. It is one pair of runs, and starvation growths follow the machine's load more than the build (below).

| from ca9f19a to 26957d9, integrations of 96 | 400 workers | 1,000 workers |
| --- | --- | --- |
| from `submit` to running | 0.4 to 0.8 s | 0.5 to 0.9 s |
| connections, without a fault | 32,900 | 37,600 to 38,900 |
| the leader, which was a spare | 7% of a core | 10% to 16% |
| detector's CPU, bytes | 0.3% to 0.8%, 0.1% | 0.3% to 1.6%, 0.06% to 0.5% |
| longest deadlock stall of a run | 40 to 400 ms | 16 to 1,158 ms |
| an idle worker's median size, before and after a job (22 to 26 MB after, until bb7dcba renewed lanes' threads) | 12, 15 to 18 MB | 12, 14 to 15 MB |
| an idle worker's CPU | 0.05% | 0.05% |
| running again after a kill | 0.1 s | 0.2 s |
| running again after the leader froze | not measured | 6.3 s, at a load of 280 |

The detector's time is by the clock and the workers' is CPU time, so a swamped machine inflates that share.

## The corner turn was not the trouble

I expected credit to double the messages. Counted by type on 400 workers, a block takes 38,059 socket writes: 30,714 of
packets, which is the least there can be, 3,108 of credit, 1,824 of markers and 1,600 of the detector's. The last two go by the
wall clock, so at real time there would be fewer to a block. A worker with a packer makes 256 writes a block, 2,440 a second
at real time. Joining two blocks in a write would halve that, and was not built.

What grew was the cost of having a connection:

- **Two for each pair.** Credit now returns on the tokens' connection. I had thought that this needs a tie-break. It doesn't:
  each run keeps to the first connection that it gets, so two may exist and do no harm.
- **Keep-alives** every 2 s at both ends were all of an idle cluster's packets. My first cure, a probe after 20 s, was wrong: the
  kernel allows only one probe once the user timeout has passed, and one lost probe ended a run. They now start at half
  the patience, which makes 65 packets a second on 400 workers.
- **A 64 KiB buffer each.** A connection now borrows its thread's while it has bytes. It lies under TLS, which reads 4 KiB a call.

## One connection among 30,000

Resuming from positions needs every writer to keep what it has sent. But TCP keeps it already, and gives up only because it is
told to. Dead workers are found by the leader, so that timeout matters only for a fault between two live ones, and it now grows
with the run: 16 s on 400 workers. Nothing is sent until the far worker has answered with its id, so a connection that is slow to
open can be dialled again. A reset in mid-stream still costs a rollback.

## A thousand sinks ask the same question

1,200 `dump` sinks wait all night behind one sifter, and each followed its chain twice a second, with the whole path in the
message and an answer from a worker that it had no other reason to know. That also spent the allowance that scouts need. An
inquiry that has come by reads alone now stops at a reader that has just moved, or that a lower-numbered sink asks about.
Without the order, two sinks that enter a cycle of reads at different places would each stop for the other. A sink still goes
the whole way when its chain may have been still for 4.4 s, or when memory lacks, since each must report for itself.

Folding stalls after 8 failed 12 seeds of 100,000, whose networks have more sinks than that. It is 24.

## Storms

These were reasoned from the code, unless a run is named.

- After 1 s of doubt every worker read the whole log, five times a second. That is gigabytes from etcd, whose slowness then
  deposes the leader. Now four heirs read, the rest follow 40 ms apart, and the winner summons them.
- A record over 256 KiB goes to S3, and 1,200 growths are twice that. A stall of the store then looked like a dead leader.
- A log that was slow for 1 s made the leader invite others. On 1,000 workers and a busy disk the lead changed six times in
  two minutes without cause, though the next item may share the blame.
- Heartbeats shared a thread with tokens, and that thread waits for locks that lanes hold. A run of 1,000 had four needless
  recoveries. The node, its links and the log now have their own (ca9f19a), which also halved an idle worker's wake-ups.
- One run after a takeover had a worker at 1.3 GB, where 0.2 is usual, and queues without memory. The new leader had probably
  started with the few workers that had rejoined. A run now waits for a crowd that has gone at once.
- Each worker looked at its lanes 50 times a second. On two cores, 1,000 of them starved the leader and the job never
  ended; backing off while lanes sleep, it takes 7 s.
- A worker hung up on a leader that it had not heard for 3 s, which ended the run even if the leader heard it well. It now waits
  9 s, unless the log shows another leader. That is my guess at why one run of 1,000 lost a live worker; it did not recur with logging on.
- A recovery read one manifest for each worker. Parts now carry their list to the leader, so only a new leader reads them.

Two later runs of 1,000, with hundreds of threads waiting for a core, still deposed a healthy leader once each. Loading or placing
the job takes the leader's thread 0.13 to 0.18 s of CPU, and with a twentieth of a core that would be 3 s without a beat. That
cause is likely, not shown. Planning on another thread would cure it.

## The stalls on 32 workers

Fault-free runs logged a few `stall` events, and runs with a kill had thousands of detections. Both came with the 6 s verdict,
on workers of 3 GiB that hold 38 dump queues or more. The queues went from 52 blocks to a predicted 79. The first on a worker took all of that,
the last found less than the eighth that predictions must leave, and each of those needed a detection of its own. Stations
that were ahead waited 5 s for them, and said so. Each queue now takes a fair part of the room (4c9e161).

| detections | before | after |
| --- | --- | --- |
| 32 workers, 300 blocks | 240, and 4 stalls (4945f33); 40 and none in a run whose sizes fell better | 15, and none |
| 300 antennas on 8 workers, one killed | 189 | 28 |

## Starvation growths on a slow machine

The dump deadlock closes only when the whole pipeline has drained. If that takes over 2 s, the `weights` sinks find their
antennas' dump queues starved first, and grow them one by one: up to 2,400 events, for the same capacities. That is what the
rule for starvation asks, and at real time the drain should take a fraction of a second.
