# Two faults of an overloaded night, in the simulator

Both were seen in [one full-size night](../../measurements/beside-the-release.md#the-long-night-on-zen-3), which left no trace of their causes.
So each drill shows a way to the same symptom, which may not be that night's. The second is open.

## The lead keeps passing

In `the_lead_settles_among_workers_that_are_slow_to_take_it`, each winner stands still for 6 s. The lead passed 20 times in a minute, since a follower
gives every leader the same 3 s, however many have just been replaced. 
On real workers, [planning](../leading/planning-deposes-every-leader.md) was one cause. For any other, a leader that follows one who was never heard now gets 9 s for its first word.
So does the successor of a leader that wakes to find itself deposed within 9 s of winning. More patience after every takeover would have delayed the recovery from two silent leaders in a row.

**Cost.** If a leader falls silent before its first word, and so does the next, the third comes up to 6 s later. A dead process is still replaced at once.

## A drain does nothing

A live job that has lost a checkpoint to a new life, and has had none for 20 s, [lets no drain abandon another](../../decisions/stragglers.md#options).
So the drain waits for the next, however long that takes. These nights made about a third of real time, and each had a death before its drain.

| also | longest drain |
| --- | --- |
| nothing, with tokens of 8 bytes or 40 kB | under 1 s |
| every request to the store takes up to 0.6 s | under 1 s |
| a tenth of the store's keys take 25 s, and the drain comes 5 s after the death | under 1 s |
| the same, 20 s after the death | 4 to 32 s, in the 7 seeds of 16 that drained a worker with a seat |

So being behind was not enough, which had been my guess. The last row is `a_night_that_stays_behind_lets_a_drained_worker_go`.
Letting the drain through would put off the freeing of input, just when disks are filling. The fix is a checkpoint that outlasts a new life.
