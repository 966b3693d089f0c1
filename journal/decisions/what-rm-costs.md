# What `rm` costs

`rm` of 94,607 objects took 54 s on MinIO. The goal was a fifth of that. **Long unpaced jobs now leave a sixth of the objects. For a live night it is missed: `rm` is no quicker.**

I guessed that the listing was the waste, since it stops the deletes every 4,000 keys and the log has the names anyway.
One run of d23b0ef on 6,164 objects says otherwise:

| | calls | seconds | MinIO's core-seconds | the client's |
| --- | --- | --- | --- | --- |
| `rm` | 10 bulk deletes, 18 listings, 9 others | 3.7 | 2.95 | 0.09 |
| listing the job alone, with curl | 7 | 0.5 | 0.32 | |

Nine tenths is the server's own 0.43 ms for each key. Doing without listings would gain a tenth, and was not built.
MinIO's forced delete of a prefix stays out, since it also deletes the old versions that a bucket keeps.

Only fewer objects can give five times. There were two ways:

- A longer `SHORTEST_OUTPUT_GAP`, 100 ms for 20, would make a small job's 50 objects a second 10. It adds up to 80 ms to all its
  output, and gains nothing for a wide job, whose gap is longer already.
- Merging old output, a chapter at a time, would leave hundreds of times fewer. But it only moves the deletes into the night, adds a read and a
  write of every byte, and must not pull objects from under readers.

The first was built, for jobs that follow no clock: their gap is a thousandth of their age, in doublings up to 160 ms. The same for live nights would add up to 140 ms to their lag,
which is what they are judged by, so they keep their gap. On a wide night that is longer already. Merging is what is left for them.

The job of the first measurement was run for as long again, 31 minutes. On four shared cores and a lightly optimised build, that was 5.9 hours of sky and not 12. Objects come by the clock, so their number compares.

| one run each | objects | `rm` | `cat` of `verdicts` |
| --- | --- | --- | --- |
| d23b0ef, 12 hours | 94,607 | 54 s | 31 s for 412 kB |
| now, 5.9 hours | 14,818 | 6.6 s | 0.71, 0.63 and 0.64 s for 204 kB |

At this slower pace, 12 hours would leave 28,000 objects, and take 13 s and 1.3 s (reckoned).

On a terminal, `rm` counts the objects as they go. It shows no total, which would take a listing of its own.
It already resumed: the log keeps the folder's name until it is empty (`a_removal_that_was_interrupted_is_finished_by_the_next`).
