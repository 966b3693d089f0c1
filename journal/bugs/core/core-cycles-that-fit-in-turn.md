# Cycles that fit only in turn were out of memory

**Found by:** a developer (a model). It was a known issue.

**How it showed:** Three pipelines that each need 45% of a worker got a third each, and none could go on.

**Cause:** Queues that grow side by side get equal parts, and tokens cannot be taken back.

**Fix:** A job that is out of memory on several cycles is tried once more, as for [like branches](core-10-like-branches.md). In that
run a queue above a thirty-second of the budget grows only if no other cycle has grown in the last 0.3 s, or it has waited 3 s. The first try
gave the turn to a queue, and a fork's branches then waited for each other.

**Test:** The drill `pipelines_whose_backlogs_fit_only_in_turn_take_turns`.

**Cost:** Such a job that cannot fit at all is reported after one more run.

**Paced sources:** They took no turns, since a queue that fills slowly grows too seldom to keep one. A turn is now renewed by each write to its queue, until that is read.
A cycle that has waited 3 s gains only the token that frees it. A longer turn was not tried: cycles that share a source would crawl at that token's pace. The drill is
`paced_pipelines_whose_backlogs_fit_only_in_turn_take_turns`.

**Notes:** It doesn't help if a queue gets under three tokens a second, or a checkpoint has saved the backlogs. The drill `pipelines_of_two_tokens_a_second_take_turns` is expected to fail.

**A longer turn failed:** With a turn of three gaps between tokens, up to 2 s, that drill was still out of memory. Its first run lasts for minutes, so checkpoints save the four equal
backlogs, and the second run starts with them. It would have to start from before them, which live input and mends rule out in general.
