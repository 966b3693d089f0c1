# What `rm` costs

`rm` of 94,607 objects took 54 s on MinIO. The goal was a fifth of that, and **it was missed: `rm` is no quicker.**

I guessed that the listing was the waste, since it stops the deletes every 4,000 keys and the log has the names anyway.
One run of d23b0ef on 6,164 objects says otherwise:

| | calls | seconds | MinIO's core-seconds | the client's |
| --- | --- | --- | --- | --- |
| `rm` | 10 bulk deletes, 18 listings, 9 others | 3.7 | 2.95 | 0.09 |
| listing the job alone, with curl | 7 | 0.5 | 0.32 | |

Nine tenths is the server's own 0.43 ms for each key. Doing without listings would gain a tenth, and was not built.
MinIO's forced delete of a prefix stays out, since it also deletes the old versions that a bucket keeps.

Only fewer objects can give five times. Neither way was built:

- A longer `SHORTEST_OUTPUT_GAP`, 100 ms for 20, would make a small job's 50 objects a second 10. It adds up to 80 ms to all its
  output, and gains nothing for a wide job, whose gap is longer already.
- Merging old output, a chapter at a time, would leave hundreds of times fewer. But it only moves the deletes into the night, adds a read and a
  write of every byte, and must not pull objects from under readers.

The first is the one to try, with the latency of alerts measured beside it.

What did change: on a terminal, `rm` counts the objects as they go. It shows no total, which would take a listing of its own.
It already resumed: the log keeps the folder's name until it is empty (`a_removal_that_was_interrupted_is_finished_by_the_next`).
