# Quick restarts

## Problem

The history check's run on etcd and S3 takes the store away for about 10 s, and kills every worker 1 to 4 s after it is back. In CI the job `skewed` then stood
still for 20 s, where 15 are promised. On three or five cores of a busy machine it did so in two runs of two. The records show three parts.

| part | seconds | cause |
| --- | --- | --- |
| workers start, and one leads | 1.8 to 5 | timing their cores, and reading the log |
| the leader waits for the old workers | 3.0 | it had heard nothing of them |
| replay | 1 to 15 | 13 s of work, through queues of one token |

## What was changed

**A worker whose address another has is not awaited.** Two cannot listen on one address, so it is gone. Giving up a wait early is always safe, since the log
ends the old run. By itself this gains the 3 s. It gains nothing for workers that come back on other ports.

**One slow checkpoint does not make a slow store.** The rest after a checkpoint is twice the store's time, up to 8 s. An outage counted as such a time, so the longest rest
followed the stalest checkpoint. The lesser of the last two times now counts. A store that turns slow gets one checkpoint more. This gain was not measured by itself, and
it is probably none in this check, which kills the workers before even the next checkpoint can be committed.

**CI keeps those runs' cores awake.** The first guess was that the machine lacked CPU, but in CI it is mostly idle. `skewed` needs five to seven wakes of a thread for each token,
and a halted virtual core waits for its host. Loops at idle priority keep it from halting. They change no limit, workload or seed, but they do make the machine kinder.

| | halting | awake |
| --- | --- | --- |
| a wake in a ring of pipes on six cores, host calm | 46 and 62 µs | 35 and 42 µs |
| the same, with 24 other cores busy and 10 to 15% kept by the host | 650 to 950 µs | 70 to 110 µs |
| the same, with about a third kept by the host | 590 µs | 560 µs |
| tokens a second of `skewed` with no pace, host calm | 2,500 | 4,560 |
| the same, with 24 other cores busy | 520 (d23b0ef: 380) | 4,840 |

Only twelve cores are kept awake, since the host withheld more, the more cores were busy.

## What remains

The longest pauses, on eight cores beside 24 that were compiling, with up to 38% kept by the host:

| | halting | awake |
| --- | --- | --- |
| before | 20.6 and 15.3 s | 14.8, 9.2 and 18.3 s |
| with both changes | 15.1 s; one run did not end in time | 12.4 and 22.7 s |

So the noise of a starved host outweighs all three, and the check still fails there.

## Options not taken

These were argued, not measured.

- Lanes could spin before they sleep. Every user would pay for that in CPU.
- Output could wait for a fresh checkpoint, which would bound the replay. It would be saved later after every outage.
- A checkpoint that waits for the store could be given up for a newer one. A slow store might then never commit any.
