# Whom to relieve

## The problem

[The old rule](stragglers.md) moved one seat at a time, only to a spare, and raised its price with each move. It judged from a reading that waited for every shard, the late ones too.
An unpaced job had no floors, so balancing restarted it whole, which [did harm](../measurements/full-size-with-slack.md) in three full-size runs of five.

**The new rule ends those restarts. It has not been shown to gain on real machines,** so busy hosts and floors for unpaced jobs are off unless the workers have `KAHN_GUESTS`. It is in `core/src/leader/job/relief/`.

## The rule

A seat moves when a host would be 1.5 times as quick, and the seat is full or a second late, for long enough to pay. A look reads only heartbeats.

| question | tried | kept |
| --- | --- | --- |
| whom | lateness alone, on paper. A correlator is 3 to 5 s late by design, and two workers have no like | lateness or a full thread, but only with an offer from a quicker host |
| a worker's speed | the time in firings. Under a CPU limit, a third of the speed read as 2 to 8% | the lesser of what its host gives, and of work for each busy second against like stages. That still reads too low there |
| a seat's weight | one for each, as in [the design](a-copy-of-a-late-seat.md) | its measured work at the pace of its like, so that light seats make hosts |
| the gain | 1.25 times, with all of the saving counted. Seats at 55 to 69% then moved in every real run's first seconds | 1.5 times, and only what is saved beyond that |
| a worker that was left | taken to recover within 7 to 15 s. In a drill seats went back to machines at a tenth of the speed, and it took 58 s for 31 | suspect for 30 s, and twice as long each further time, unless withheld time explains it |
| how many | as many as are due | 400 tellings a second: among 400 seats, eight at once and then one a second |

## Unpaced jobs

| option | verdict |
| --- | --- |
| floors always | They [cost a quarter](floors.md#unpaced-jobs) on even machines |
| keep tokens always, and take a floor only for a seat that is due | Not built. It doubles what full queues hold, and a backlog before a correlator needs earlier snapshots anyway |
| **keep only the running sums, and wake the floors when a machine is slow** | Chosen, for jobs on several machines. One machine pays nothing. The sums' cost was not measured |

The price is that a seat must first read what was in its queues when the floors woke: 17 s in one drill. Floors never sleep again.

**The full array at 2 GiB cannot keep its tokens.** A worker of nine antennas sends 75 MB for each second of sky, and on real machines eight copies of eleven found theirs dropped.
So floors wake only where 3 s at twice the declared traffic fit in a quarter of every worker. Otherwise the job keeps its deep queues and moves nothing.
To pause sources while kept tokens are near their limit, or to spread the packers, would lift that.

## Measurements

`bench/spells.py` on 400 workers and 32 idle cores, **one run each**. Lags are the median and the slowest 1%.

| | paced: pace; lag, s | unpaced: pace | seats moved | whole restarts |
| --- | --- | --- | --- | --- |
| 68b224c4 | 0.58; 23, 36 | 0.28 | | |
| as many as are due, at 1.25 times | 0.34; 30, 54 | 0.17 | 221; 294 | 4; 5 |
| the cap, 1.5 times, and no move off a worker that awaits a copy | 0.72; 15, 21 | 0.52 | 62; 50 | 0; 0 |

With no balancing, [earlier builds](one-machine-as-a-cluster.md) had a median lag of 13.5 to 20 s, and an unpaced pace of about 0.8. So the last row only matches the first of these, and is below the second.
In it no machine had over 2.5 of its four cores taken, so the slow ones no longer bind. What does was not found; a guest that waits for its `network` has been seen on real machines too.
The rule for memory and the slower counting came afterwards, and were not replayed.

In the simulator four machines of 16 fall to a tenth, with no spare. The paced job of 24 s then ends after 26, and the unpaced one after 22 to 31.

## Wrong guesses

- **That a move costs only its two workers.** Every seat hears of it. At seven copies a second, workers were taken for silent, probably since the leader was behind.
- A worker counted the copy that was coming to it, seemed overloaded, and gave its own seat away. That was about a quarter of the moves in one small replay.
- One long firing looked like a machine with no speed. Under 3% now counts as unknown.
- A plan took a job for one on a single machine once a move would make it so, and its copy kept no sums. One seed in 6,000 then failed as not deterministic.
- That balancing could go. An unpaced job on one machine still has only that, so none of its code for slow workers was deleted.

## Open

- A live night with three machines at a third of their speed, and three others every 4 s, was 10 s late and lost 5% of its samples, on a very busy host. Its aim is 1.5 s. Moving a seat does not move its listener.
- No memory is set aside for a guest beyond the half that [depths](room-for-late-workers.md) leave. A host is passed over if the guest's queues and kept tokens would leave its floors no room.
- Keepers are not chosen by speed.
