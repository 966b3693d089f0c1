# Clients read the log, and not the leader

**Problem.** `status`, `events`, `cat` and `export` must work with no worker up, and `wait` and `cat --follow` must
outlast every worker.

**Choice.** A client applies the log's records to the same `Ledger` as the leader does, and submits by appending one. So
there is one way to read a job, with or without a cluster, and followers cost the leader nothing. Asking the leader would
have needed this path as well, for when there is none; it was not built. Only `workers` and `why` ask the leader.

The price is polling: every 10 ms while the log moves, slowing to 100 ms when it is quiet. And with no leader nobody
writes "paused", so the client infers it from the age of the leader's last record, by its own clock. That changes only
what is shown.

**Reading output.** Up to 32 requests or 128 MiB are fetched and checked ahead, while one thread writes in order. Writing
out of order could leave holes of zeros that look like data. Files are opened for each write, so the number of sinks is
not limited by descriptors.

Three runs each, from a directory store in the page cache, on a 32-core machine that was busy with other work:

| work | seconds | GB/s | peak resident |
| --- | --- | --- | --- |
| `cat` of 4 GiB to `/dev/null` | 0.45 to 0.52 | 8.3 to 9.5 | 293 MiB |
| the same into a pipe | 1.30 to 1.77 | 2.4 to 3.3 | 399 MiB |
| `export` of it | 0.98 to 1.77 | 2.4 to 4.4 | 353 MiB |
| coreutils `cat` of its objects to a file, once | 2.04 | 2.1 | |
| `export` of 1,500 sinks of 2 MiB | 2.85 to 3.13 | 1.0 to 1.1 | 395 MiB |

Most of the time is the kernel's. Writing the files of many sinks from several threads was not tried.

**A wrong guess.** `run` first held back a deadlock's report only if the job had already stopped, expecting the two to
arrive together. The event is committed first, so the cycle was printed twice. The closing report now skips what was shown.

**Found by killing a worker of a tight cluster.** `run` printed some 3,000 lines, a stall for each sink, and then waited
for ever for a worker that it would never start. It now shows two events of a burst, and fails once the leader has been
unable to place the job on the survivors for 5 s.

## A long history

`bench/interfaces.py` showed every command near the speed of the store, except on a job with a long history. With 4,000
sinks that had saved for 60 s, the last 8 bytes of one took 2.1 s: the client followed the chain of chapters back one at a
time, read each again on the way forward, and fetched ahead only within one chapter.

Now a chapter names the 32 before it, so they are fetched and parsed together. The client keeps what it picked from them, up to
64 MiB, fetches output ahead across chapters, and stops walking once it has the start of the range.

| 4,000 sinks, 60 s | directory, before | after | S3, before | after |
| --- | --- | --- | --- | --- |
| `cat` of a sink | 2,782 ms | 638 ms | 5,941 ms | 2,040 ms |
| its last 8 bytes | 2,084 ms | 26 ms | 5,546 ms | 39 ms |
| its first 8 bytes | 2,312 ms | 541 ms | 4,601 ms | 1,160 ms |
| `export` | 4,894 ms | 2,215 ms | 12,106 ms | 6,070 ms |

Both ran on six cores of a machine that was otherwise busy, minutes apart. An early range still costs a walk over the whole
history; an index by sink would end that, and was not built.

Now the log notes each sink's first output, so the walk knows where to stop, and goes by the furthest chapter that each one names (ea5b4e6). The chapters in between are read only on the way forward, until all that was
asked for has come. That is a 32nd of the history, and so still in proportion to it. Pointers at doubling distances would end that. An export also counts the descriptions of short segments against what it fetches ahead.
