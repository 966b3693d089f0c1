# `stop` of a job with very many loops froze the cluster

**Found by** an independent tester (a model). No release has it.

**How it showed.** With 10,000 small loops in a row before a join with a generator, `stop` left the job `paused (no worker is up)`, though both workers were alive.

**Cause.** The fix for loops that drain walked the whole graph twice for each loop's entry, on the leader's thread.

**Fix.** The loops are found in one pass, which the watch for endless loops already made.

**Test.** `very_many_loops_are_found_at_once`. The tester's script went from `paused` after 61 s to `finished` after 11 s. It is not kept, since even its control loses a worker for a moment on a busy machine.

**Wrong guess.** A first fix followed the channels that are `on_cycle`. That flag ignores directions, so it would have taken a diamond for part of a loop.

**Limit.** Each entry of one loop still lists all of that loop's channels.
