# The check after the last fixes

It ran on bb63ceee, on one busy machine of 32 cores. One fix came later, [to loans of disk](../bugs/known/loan-takes-the-room-of-samples-at-once.md), which this check had led to.
The testers were models that had written none of the code.

| check | result |
| --- | --- |
| Clients' histories, in two seeds of seven loads. One load has 104 workers and 32 live antennas of 100 kB/s | 442 faults, 409 jobs and 1.9 million frames. No output was wrong, and nothing saved or acknowledged was lost. 1,142 frames became gaps [as all workers started](../bugs/finals/listener-whose-store-hangs-as-it-starts.md) |
| Stores, disks and unfinished jobs of df82f81, 665b144, d23b0ef, 36bdd967 and 354aa458 | 36 of 36 trials were right. The tests open stores of 4945f33 and 82c55b8 too. No store of 8dafb5f or 81c6357 was made |
| The 171 scripts that were written against 36bdd967, unchanged | 160 passed. Six are open bugs. Four fail at a refusal that came later, and have been replaced in `tests/bugs`. One showed the fault of loans |
| The 66 earlier cases, the 19 of conformance and 200 random networks | All passed |
| The simulator's seeds 3,000,000 to 3,099,999 | Five failed. In four "the floors lack tokens", as in a listed bug, but none was traced. In 3079925 a drain restarts a job |
| 2,000 nights each of a starved sender and an overflowing listener, under a simulated sky, on 8edd4792 | 9 and 24 had a flaw. Three of those saved two to six wrong frames. Both kinds are listed |
| The README's first command, in a fresh clone | It exits 0 |

The histories left out power cuts, damaged objects, a full store, stepped clocks, captures, TLS, `give-up`, `out_of_memory`, and whether reported cycles are right.
Bounds under 15 s were judged only on two jobs with six workers.

[The key number](comparisons.md#the-full-size-observation) was timed by turns with 36bdd967.
