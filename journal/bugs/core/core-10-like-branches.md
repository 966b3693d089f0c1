# Like branches all grew where one would do

**Found by:** an independent tester (a model).

**How it showed:** A ring that needs one queue of 20 MiB was out of memory on 256 MiB.

**Cause:** The smallest branch grows, which is what keeps memory bounded, so like ones grow in step.

**Fix:** If a job is out of memory on a cycle with several sizeable full branches, it restarts once with the largest growing, and
without its earlier capacities.

**Test:** The drill `a_ring_whose_branches_do_not_all_fit_grows_only_one`, and
`tests/bugs/core/ring_of_small_backlogs_runs_out_of_memory.py`.

**Notes:** Changing the order without a restart, once memory is short, would lose jobs that the first order completes. The first
try restored the grown capacities, which filled up again. Still open: separate cycles that fit only one at a time, and like
backlogs that a checkpoint has already saved. Cost: such a job that truly lacks memory replays once before it is reported.
