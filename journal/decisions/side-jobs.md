# The night outranks side jobs

**Problem.** Disks kept everything from the oldest block that any job needed. A job for one overwritten second paused, and a healthy night lost all antennas 15 s later.
Scans for later held the memory that a job for now needed. And restarts in a row freed nothing.

| question | chosen | rejected |
| --- | --- | --- |
| What does a disk keep? | Each job's own range, and the segments that owners are at work in | |
| Is a start too early? | The holders are asked for the job's own blocks, before it is submitted and again once it keeps them | `held_from`, which would refuse a second that another job still keeps |
| Who takes an expendable job's samples? | Each disk by itself, after all that nobody keeps | A record in the log, which cannot be written while etcd is away |
| What does that job then do? | It fails | Reading zeros needs a `give-up` for each segment that goes |
| When does a later job take memory? | As long before its start as a job with no stated start gets, or when holders come to its first sample | The date alone: one that is behind would hold a night back |
| What does a checkpoint free? | What it has used, up to what the spare one reads. The log has both | Logging what each has used, which costs a record each time |
| When are dear states saved? | At once, if a live job's last run took no checkpoint | After every restart, which would slow each catch-up |

**Measured,** one run each, with the leader killed about every 5 s and integrations of 100 s: d23b0ef freed the first 15 s only after 15 kills, when the integration ended. Now it takes 3 kills.

**Cost.** A job for later shows only near its start that it does not fit.
