# A stopped job's later samples give way

**Problem.** A job that had failed, was cancelled, or that no worker could run claimed every later sample. Once the disks were full, every job lost all that came.

**Chosen** (`ingest/src/array/halts.rs`). What had been heard when it stopped stays. Later samples stay until a job that is not expendable reads antennas, or does within 10 s, whose listeners' disks are nearly as full as at a listener's deadline.
The oldest 30 s of them, or a third of a small disk, then become a hole in that job alone: first in the array's log, then in a `lost` event, and only then freed. The map's log has format 3 for that.

| question | chosen | others (argued) |
| --- | --- | --- |
| how do they give way? | as holes, which its readers see as zeros | as expendable samples, they would go with no event and with no job in need, and a resumed job would wait for `give-up` |
| where did it stop? | what the holders have, one lease after the halt is announced | the stop's date may be wrong, and a hole must never cover what was read |
| what if it is resumed meanwhile? | a reader ends the halt in the same log, so no hole can follow | a look at the job's state can be stale by the time that the hole is written |
| which jobs? | those that have stopped, or for which no worker is fit | any job that stands still: the night itself would give way to a side job during a short fault |
| who sees to it? | the holder that logs gaps, and one other in each period | the leader has no part in the array's log but trims |

**A wrong guess.** The first form placed a halt again at once after an export had ended it. A stale look at a job that had just been resumed could then have made a hole in what it had read.

A tester (a model) found two more in it. A job for tomorrow, or one on other workers' disks, counted as in need, and erased a stopped night's samples for nothing.
And holes were made only at the deadline itself, so a paused listener could be given up in the same second.

## Its backlog moves to the store

What it had heard when it stopped is copied once a hole would be due even with all of its later samples gone (`ingest/src/array/backlog.rs`).

| question | chosen | others (argued) |
| --- | --- | --- |
| in what form? | an object for each block, named by it, and one range in the map's log | the index of accepted samples would have 60 bytes for each block of each antenna, in every reader's memory |
| when are the disks free? | after the range is logged, and the store has a copy of that log | a restored etcd would otherwise send the job to disks that have overwritten it |
| need the job be held still? | no. A released block never changes, and a reader that misses it looks at the log again | |
| before or after later samples give way? | only if those are too few, or it is no longer than a hole | the first form moved it first, to keep more of them. A tester (a model) filled a small store that way, which stopped a night that holes alone would have saved |
| how much of the store? | a directory keeps at least as much free as the backlog takes | a bucket does not tell its room |

**Cost.** That holder keeps the cluster's ledger in memory, and reads its news every second or few.

**Left.** One worker copies, so the backlog of a large array moves more slowly than the sky. A backlog can fill a bucket.
