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
| a starved queue need only grow while a quarter stays free | after 33 s it must have all, unless a quiet source holds it up. The user waits 45 s, not 15 |
| out of memory is wrong only if twice all tokens fit | where a scenario's needed backlog is known, as in one seed of 14, twice that |
| any local growth that follows another in one call is believed | only on a cycle through the writer that the earlier one freed |
| any prediction is believed after three deadlocks | they must have grown three channels between the same kinds |
| an endless stop ends its seed with no last checks | every job's saved history is read back. Its end still cannot be judged |

That found two bugs: [hidden stalls](core-store-stalls-hide-sinks.md) and [a sink starved for good](core-starved-for-good.md).

**Notes:** A cycle that no sink waits on still gets only a tenth. It delays no output, and may be endless, so with more it would break the promise that half of the memory is there for
a needed backlog. Once a sink waits on it, the 5 s apply to all of the memory.

One check was wrong, in about one seed of 20,000. It had a finished job free input that had been read to its end only by a run that a mend
undid. It now starts afresh at a mend, as the log does.

Three more were wrong, each in about one seed of 100,000:

| seed's failure | why the simulator was wrong | now | drill |
| --- | --- | --- | --- |
| a sink ends a token short | After a mend had moved a source's `initial` tokens downstream, a stop's position was judged on the new network. A position counts on from the old | it is judged on the first network | `a_source_is_stopped_at_its_position_after_a_mend_has_moved_its_initial_tokens` |
| the job never stops | A run that lived on in a partition made its successor's processes tire, so that each firing took 20 ms | each has its own count | `a_job_ends_beside_a_run_that_lives_on_in_a_partition` |
| a run is lost for nothing | A move put the job on an idle worker that had lost its power 0.2 s before, which no leader can know | a run whose plan is sent to a worker that died under 9 s before, the longest that a leader waits, may be lost. No other run is excused | `a_move_to_a_spare_that_has_just_died_is_recovered` |
