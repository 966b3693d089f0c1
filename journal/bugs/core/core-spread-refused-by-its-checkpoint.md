# A slow job was out of memory beside an empty worker

**How it showed:** The control of `core/kill_pauses_a_job_that_the_rest_can_hold` failed on a starved machine: nine of ten runs, two at a time on one core with ten busy loops.

**Cause:** Its delay lines fill in turn, at first all on one worker. A quick job is spread before it has a checkpoint. A slow one commits one with 35 MB of
tokens on that worker, whose budget is 47 MB. The next spread took one reader away, which left no plan with just those places. So it was not made, and nothing else was tried.

**Fix:** If neither a spread that is wanted nor a larger worker fits, the job moves to whatever places the planner finds for its checkpoint. That counts among its eight moves.

**Measured:** It takes only slowness. With the script's `burst` at a `rate` of 8 to 30, seven of 18 runs were out of memory before, and none of 18 is now.

**Wrong guesses:** that the workers' reports of their room were stale, or that none had a quarter free. The leader knew that one was empty.

**No test.** Over 250 simulated runs of like networks never showed it. Probably it needs an overdraft, for which a worker must measure its real memory.
