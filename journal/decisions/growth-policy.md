# Which queue grows, and by how much

## The problem

Growing the smallest full queue keeps memory bounded whenever it can be, but each step costs a detection. Three shapes
make that slow or fatal: a branch of 40 full queues, which take turns at being smallest; 1,200 like queues, of which only
one is on the cycle at a time; and a stage that expands its tokens, after which the same backlog is many times dearer.

## The choice

Full queues in a row are one *branch*, since room anywhere in it frees its first writer. The smallest branch grows,
fourfold as a whole, in the queue where a byte buys most, going by what each stage has written for what it has read.
Steps are smaller when memory is short. Once three like queues have needed a capacity, the other full ones get it.
That *prediction* goes through the leader: no deadlock waits for it, and the leader hears of every growth anyway.

## Figures

The rivals are in 9d0e23f, chosen by `KAHN_RIVAL`; they share the rules for short memory. `bench/deadlocks.py episodes`,
one run each, on 32 cores of an AMD EPYC at a load of about 40. A cell has the detections, their total stall in ms, the MiB
of capacity gained, and the largest worker's peak resident MiB.

| with prediction | branch ×4 (chosen) | smallest ×4 | smallest ×2 |
| --- | --- | --- | --- |
| `uneven-fork`: one queue must hold 20 MiB | 7, 18, 37, 58 | 7, 18, 37, 56 | 13, 30, 24, 62 |
| `long-cycle`: the same across 40 workers, 0.6 MiB | 6, 93, 1.3, 19 | 6, 83, 1.3, 19 | 11, 233, 0.7, 19 |
| `full-branch`: 40 queues must hold 20 MiB | 3, 46, 40, 28 | 14, 196, 42, 20 | 25, 347, 28, 20 |
| `spread-backlog`: 1 GiB on 8 workers of 256 MiB | 12, 60, 1125, 173 | 47, 197, 1035, 165 | 81, 330, 1038, 160 |
| `like-queues`: 1,200 must hold 128 KiB each | 13, 30, 172, 82 | 9, 66, 172, 84 | 22, 110, 222, 83 |
| `expanding`: 47 MiB or 32 times that, in 128 MiB | 14, 87, 49, 70 | **out of memory** | **out of memory** |

| without prediction | branch ×4 | smallest ×4 | smallest ×2 |
| --- | --- | --- | --- |
| `full-branch` | 3, 45, 40, 27 | 90, 1335, 20, 20 | 175, 2650, 20, 21 |
| `spread-backlog` | 17, 79, 1051, 165 | 74, 298, 1033, 170 | 127, 482, 1022, 164 |
| `like-queues` | 3600, 7532, 172, 85 | 3600, 7134, 172, 70 | 7200, 13563, 222, 91 |

The other three have no like queues that fill, and their counts don't change. With prediction, `like-queues` takes 9 or 13
detections from run to run, under either ×4 policy.

## What they show

- Only prediction helps like queues: from 3,600 detections and 7.7 s to about ten and under a second.
- Smallest-first fails a job that fits. It keeps the queues after the expanding stage as large as the one before it,
  and they take the memory.
- Doubling takes twice the detections to save at most half of the capacity, and unused capacity is not resident.
- The price of growing a branch as a whole is that its backlog lands on one worker (28 MiB against 20) while that has room.

A wrong guess: the first `expanding` network had a backlog of 1.6 MB, and every policy passed with under 9 MiB.
Smallest-first wastes a multiple of the cheap backlog, not of the dear one, so it fails only when the cheap one is a
good part of memory.
