# The simulator's excuses let hangs pass

**Found by:** a reviewer (a model), by reading the checks.

**How it showed:** It didn't. Any fault anywhere stopped every clock, and slow keys did so for 25 s more.

**Fix:** In the checks, which now ask more:

| excuse | now |
| --- | --- |
| every time counts from the last fault of any kind | `calm.rs` keeps three times. Growth waits only for faults of threads, messages and disks, and reports also for those of the log. The store excuses neither, but for a writer whose tokens a checkpoint holds |
| slow keys move that time 25 s on | only for the requests that were slow, and only the store's time |
| after one fault the status need never show a stall | it must, as the event must |
| one placed job hides another that never starts | with ample memory each job must run or restore, within 12 s of the last fault and 4 s of its last doing so |
| a harmful fault excuses every job's lost runs | the death of a follower in a steady cluster excuses only the jobs that it ran |
| a worker that cannot start a run counts as short for any later lack of memory | it excuses only "other jobs hold the memory", and for 2 s |

That found [one bug](core-store-stalls-hide-sinks.md).

**Notes:** These remain. A starved queue need only grow while a quarter of the budget stays free, and a cycle that no sink waits on
gets a tenth: both are the product's rules. Out of memory is judged by twice all tokens, and only drills judge it closely. A local
growth that follows another in one call is believed. A stop that leaves a loop running ends its seed unconcluded, as in 3 of 30,000.

One check was wrong, in about one seed of 20,000. It had a finished job free input that had been read to its end only by a run that a mend
undid. It now starts afresh at a mend, as the log does. About one seed in 40,000 still fails as "blamed for more faults than it had". In the one that was traced, three connections to the leader broke in a
partition, and the job waited under a second as if its workers had died.
