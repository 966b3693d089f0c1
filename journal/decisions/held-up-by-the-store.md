# A job that the store holds up

The history check found jobs that stood still for 17 and 85 s with the status `running`. A worker told the leader of a slow put, but
only an event came of it, once, and nothing said when it was over. A read of the journal that hung could not be told from a source
that nobody fed, since both were one request that had not returned. So the event blamed the source.

## Every request gets an answer

The rule is now one: a request that has lasted 3 s is the store's doing. The worker reports it, and reports when none is left. That
needed a quiet journal to answer too.

| option | verdict |
| --- | --- |
| a timeout around the read | it would cancel a call to etcd in mid-failover, and a silent etcd would look like a quiet source |
| one request to wait and another to fetch | the wait is still unbounded, and an error that it once had is never taken back |
| the driver says when a read starts and stops waiting | two more inputs for every read, and a second kind of request in the core |
| **"nothing yet", at the first successful look at the log after 1 s** | one more request a second for each quiet source |

Only the last was built. The 3 s are under the 4.4 s at which a stall can first be reported, so that report can name the store.

The leader pauses the job with the records that it had for a failure, `Hold` and `Running`, and only while no output is being
saved. A job is rolled back if one worker alone fails with the store. The new run keeps the old cause for 5 s, or its status would
say `running` for a third of an outage.

A feeder is no worker, and may die while it is held up. It renews a note in the log every 2 s, and the leader drops one that it has
seen unchanged for 8 s, so no two dates are compared. A job has one note: a hundred captures would otherwise crowd the log.

## What the tests found

A relay in front of MinIO refuses, denies or hangs one sort of request (`crates/kahn/tests/commands/outages.rs`), and the simulator
checks that a job is paused when the store ignores it and at no other time.

- A leader that can run nothing stops writing to the log, so that another may try. After 10 s clients took that for "no worker is
  up", whatever the real cause, and had done so for every job that didn't fit. It now writes every 7 s. The price is that a worker
  ranked past about 170 reads too seldom to see that silence.
- Each new leader replaced the cause with "a new leader took over", and leaders take turns while a checkpoint cannot be read.
- The last read of a source that was stuck behind a deadlock failed for ever, once a checkpoint had freed its journal. That was in
  about one seed in 7,000. Such a read is now dropped.

## A store that is only slow

At 53 kB/s the smallest object of a backlog takes 5 s. So the job was paused and resumed for each one, and read as `waiting` or `stopped`.

| option | verdict |
| --- | --- |
| A put may take three times what the last object's pace would need, before it pauses the job | Built (ae9efced). It failed its test, and the first slow put has no pace to go by |
| The core is told when a put's bytes move | Argued. A proxy that buffers hides that |
| **The pause stays, and its reason says whether any request has failed.** Until one has, the verdict is `falling behind` | Chosen. It needs no new limit, since a put fails only once its bytes have stood still |

The price is that a store which hangs reads as `falling behind` for its first 30 s, and that the state still changes with each object.
