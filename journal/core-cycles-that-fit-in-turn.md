# Cycles that fit only in turn were out of memory

**Found by:** a developer (a model). It was a known issue.

**How it showed:** Three pipelines that each need 45% of a worker got a third each, and none could go on.

**Cause:** Queues that grow side by side get equal parts, and tokens cannot be taken back.

**Fix:** A job that is out of memory on several cycles is tried once more, as for [like branches](core-10-like-branches.md). In that
run a queue above a thirty-second of the budget grows only if no other cycle has grown in the last 0.3 s, or it has waited 3 s. The first try
gave the turn to a queue, and a fork's branches then waited for each other.

**Test:** The drill `pipelines_whose_backlogs_fit_only_in_turn_take_turns`.

**Cost:** Such a job that cannot fit at all is reported after one more run.

**Notes:** It doesn't help if paced sources fill the queues slowly, or a checkpoint has saved them. The drill
`paced_pipelines_whose_backlogs_fit_only_in_turn_take_turns` is expected to fail.
