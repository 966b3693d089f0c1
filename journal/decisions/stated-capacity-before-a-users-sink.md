# A stated capacity holds before a user's sink

**Problem.** Such a sink reads only tokens whose checksum is in the log. Behind a queue of 200 bytes it took [some 600 rows a second](../bugs/regression/regression-own-sink-is-slow.md), so 8ce52c14 gave it an intake.
A review (by a model) found that a writer then gets 16 MiB past a stated capacity with no event, and that the simulator had been loosened to allow it.

**The limit.** A token must exist before it is summed, and be logged before it is read. So the rate is at most what lies between writer and sink, over the time of a commit.
No design has all of a small capacity, any rate, and the checksum first.

| option | result |
| --- | --- |
| The intake (8ce52c14), or the same buffer in a queue of its own | Fast, but the writer is just as far ahead |
| Grow the queue, with an event (the parent of 8ce52c14) | Grows for backpressure |
| Permit positions whose tokens don't exist yet | Not built. It gives up the checksum of the last tokens. After a crash, `stop`, `set` and a rescue would wait for positions that quiet input or a failing stage never reaches; to end that wait takes a lease by the clock and a new proof of quiet |
| Have the leader permit from memory | Not built. It dies with the sink, on one worker |
| Hold the capacity, and come near the limit | **Chosen** |

The old rate was far under the limit, for two reasons. The sink asked as soon as one token had come, so it now asks at the end of the shard's turn. And the log rested four latencies between appends, so
it now rests only its least 5 ms for such a sink. The two were not measured apart.

Rows of 8 bytes a second, by a sink that writes each to a file. The range is of three windows of 0.6 s, with a directory store and the test build, on four cores of a loaded machine:

| capacity | one worker | two workers |
| --- | --- | --- |
| 8 B | 250 to 260 | 83 to 103 |
| 200 B | 2,730 to 3,120 | 1,210 to 1,290 |
| 4 KiB | 55,000 to 58,000 | 27,000 to 34,000 |
| 64 KiB | 383,000 to 450,000 | 342,000 to 364,000 |
| none, which widens as the intake did | 749,000 to 809,000 | 675,000 to 726,000 |

**Cost.** A capacity of a few tokens still means hundreds of rows a second. `operator/upgrade_swaps_own_file_kinds_for_built_in_ones` used one only to make its job last, and now has it one channel earlier.

**Wrong guess.** The log was first hurried only if the queue was half full. Between two simulated workers, 600 queuefuls of 16 tokens then took 14 s; they now take at most 8.
