# Slow workers make a live night's checkpoints rare, and its disks fill (open)

Found by a tester (a model), on a crowded machine. Each row is one run.

Twelve workers and a spare listened to twelve antennas of 1.28 MB/s, with integrations of 10 s and 3% packet loss. Every 12 s, two other workers were held to 40% of the CPU that they needed.
All sinks were compared with generators that had the same gaps, and were right in every run.

| build | other faults | disks hold | input was first freed at | gaps | worst lag |
| --- | --- | --- | --- | --- | --- |
| 815b175f | none, and no slow worker | 58 s | 44 s | not counted | not counted |
| f1cd03f7 | none | 58 s | never in 100 s | 44% | 12 s |
| f1cd03f7 | four kills, just after moves | 58 s | not noted | 12% | 19 s |
| 68b224c4 | four kills | 58 s | 49 s | 8% | 11 s |
| 815b175f | three kills | 170 s | 74 s | 48 kB | 30 s |
| 815b175f | the leader, three times | 170 s | never in 76 s | 48 kB | 45 s |

With no fault, this night commits a checkpoint every 20 s and keeps up to 60 s of samples, so the smaller disks had no margin. With slow workers, one that was ordered at about 1 s was committed at about 46.

**Cause,** by reading. A checkpoint waits for cheap states, and that takes longer on a slow seat. A move used to abandon it, which made the next one overdue, and so quick. A checkpoint now outlasts a move, and nothing hurries it.

**Not traced.** The first seat moved 7 s or more after its worker had become slow, and once after 33 s. With 68b224c4 that took 3.4 s.
