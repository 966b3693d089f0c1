# A long `initial` list took the leader past its memory

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** 1,500,000 initial tokens took one of three workers of 64 MiB to 100.

**Cause:** The list was in the graph, in the plans of both ends, and twice in each plan's message. Only the reader's queue was counted.

**Fix:** The writer's end gets only the length. The leader pays 36 bytes for each token, and the reader's worker 12 more until it has started.

**Test:** `deadlocks/long_initial_list_takes_the_leader_past_its_memory`.

**Cost:** That job is now `out_of_memory` before it starts, and names a `--memory`. A lone worker of 64 MiB takes about 800,000 initial tokens (reckoned).
