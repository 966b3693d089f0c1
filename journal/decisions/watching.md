# Watching

An operator needs to see 14,235 processes on up to 1,000 workers, and looking may cost the job 1% at most.

## Where the numbers are summed

Shards already sent counters by kind with each heartbeat. That was too coarse: several of the observation's stages are
`fork`s, and nothing said which queues held the backlog. Counters by process would have been 14,235 rows and 53,223
queues through the leader twice a second; they were not built.

Each plan now names its processes' and queues' stages by number, and a shard sums by stage and by pair of stages once a
second. A firing does what it did before: two additions. The leader keeps each worker's last report, and adds them up
only when asked. A temporary timer around the shard's sum, on 32 workers at full size, gave a median of 108 µs and a mean
of 225 µs by the clock (2,233 sums, on a crowded machine): 0.01 to 0.02% of the thread.

Stages come from names alone, so the server reads them from the stored network and needs no kinds. Names without numbers
would make a stage of every process, so above 100 stages the fold is by kind.

Shards count once a second and workers report twice a second, so a difference over the server's own clock would be out
by up to a second. Counters carry the time for which they have counted, and rates divide by that. With a window of
10 s, the correlators showed 0 B/s whenever it fell inside one integration of 10.07 s; it is now 14 s.

## The server

It is a process of its own, even under `worker --http`. Its peak is 46 MiB at full size, which a worker of 64 MiB could
not spare and which no budget covers. The parent binds the socket and hands it over, so a bad address fails at once.

It has no timer. A request looks at the cluster if the last look is over a second old, and all viewers share that look.
So a server that nobody watches costs nothing, and 400 workers can all be started with `--http`. The price is that the
small charts have no past when a page is first opened. Events do, as they are in the log.

A run's speed drifts by far more than 1%, so `bench/watching.py` counts processor time in alternating spells of 10 s.
Ten pages and a scrape, the full-size observation, in cores:

| workers | spell | all workers | the leading thread | the server |
| --- | --- | --- | --- | --- |
| 32 | unwatched | 4.54 | 0.0109 | 0.0001 |
| 32 | watched | 3.89 | 0.0104 | 0.0053 |
| 400 | unwatched | 3.34 | 0.0268 | 0.0001 |
| 400 | watched | 3.37 | 0.0290 | 0.0077 |

The machine was crowded, so the runs were paced at 0.1 and 0.02, and the workers' column is noise: an earlier run on 32
gave 4.23 and 4.26. That run summed the server's live threads and got a negative time, since threads end; the
process's own clock is read now. Not measured: a job with live sources, for which each look also reads every lane of the
journal and asks every spool.

## Access

- Loopback is not private from a browser: a site can point its own name at 127.0.0.1. Without a token, the `Host` must be
  `localhost` or a loopback address.
- Nor is it private from the machine's other users, though a directory store is. So without a token the server asks the kernel who
  owns the client's socket. The first attempt read `/proc/net/tcp`, which took 18 ms with 726 sockets and grows with them; one
  `sock_diag` question doesn't. A token made at each start was not built: it would have to be copied for every look.
- The token is not the cluster's secret, because it crosses plain HTTP. It goes in a header, so that it is in no address,
  log or history, and in no cookie, which every port of the host would be sent. TLS is left to a proxy or a tunnel.
- The page builds elements and text nodes only, and its security policy makes the browser refuse markup from strings.

## What the screenshots showed

- **A deadlock that wasn't.** After a recovery at full size the page said that a deadlock had stopped one process. It
  counted processes that had ended as *stuck*, but a source whose sink has already ended is stopped in the same way.
  Now only sinks count, from the log (b79bc7f).
- Cycles were first drawn on an ellipse, where ten boxes crowd and the observation's 16 had to be cut to five. Two columns
  hold all 16 (35715c0 replaced it).
- The two links of a two-stage loop lay on top of each other.
- A leader that was only silent read as "0 workers".
- Stalls come one for each sink, and growths one for each queue. Folding by sort and by text without its numbers turned
  3,600 growths into one line, and 200 stalls into one.
