# One rule each for retries, timeouts and suspects

## The problem

Each failure that a test had shown got a constant of its own. A failed request was made again after 200 ms in the node, 250 ms in a feeder, 20 ms to 1 s in
a client and 200 to 500 ms in the holders. Suspects were kept for 10, 15, 30 or 60 s, in three ways. There were two copies of TCP's estimator.

| option | verdict |
| --- | --- |
| `backon` | Not built. It wraps a future, and half of the callers are state machines that have none |
| one loop in `store` | Not built. The node must see each failure, to say why a job is held up |
| three small values that read no clock: `Latency`, `Backoff`, `Suspicion` | Chosen. The node, the holders and the async code all hold the same types |

Quicker first retries had one effect that was not foreseen. In the simulator they more often fell into a spell of slow keys during an outage, and so showed that it
ended such a fault too early. A waiting job's placement is still tried once a second: that is a poll of free memory, and not a failure.

## Waits that went by the number of workers

**The gap between outputs** was 10 ms for each worker. The first idea was a multiple of the put's latency. It was not built: a quick store would then get
thousands of lines a second in its log, and the gatherer's window is part of that latency, so the gap feeds back on itself. What is scarce is a rate, so the leader
measures that, and scales the gap until the cluster saves about 100 objects a second. Workers without output no longer count, and neither do jobs need a rule of their own.
A full array still ends at the longest gap, 750 ms. The price is that it starts at 20 ms, for a few tenths of a second. This has not been measured on real machines.

**A checkpoint's patience** divided 100 MiB/s by the workers. Giving every shard the whole job's backlog as its patience was rejected, since one small standing queue
would then hold a checkpoint for two minutes. The leader now sends the job's backlog over the largest worker's. An even backlog gives what it did before, and a backlog on one
worker gets the same patience on 400 as alone.

**A flush** still waits 4 ms for each destination that a stage is using. That follows the graph and the cost of a write, and not the cluster.

## Deaths of workers

A job failed after five runs in a row lost a worker, and kills from outside did that to a healthy one. Never failing was rejected, as one bad stage would go on killing the holders
of live input. A stage that kills does so wherever it runs, so deaths are now counted for each process. The log keeps only the highest count, and a new leader gives it to all.
The calm before the last try rose from 3 s to 10 s, so that kills at a steady pace are seen to go on without the job.

## A renaming that broke the log

Checkpoints and messages are positional, and the log's records were taken to be so too. They are JSON, so renaming `wave` made earlier logs unreadable, between 875238b and efc85d0.
The tests of stored data would have said so, had they been run. The log keeps its old names.
