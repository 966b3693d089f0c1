# A user's sink wrote on after its run was replaced, and a stop could fall behind it

Found by earlier testers (models): K16, K18 and K20.

- **How it showed:** A woken worker added rows beyond a stop, or could be told `Fresh` after its job had ended. A stop after a crash left the last rows of the run before. What the sink had read in its last 0.1 s was never compared.
- **Cause:** The log learnt what such a sink had read only afterwards.
- **Fix:** It learns it first. A sink reads only tokens whose positions and checksum its own run has had committed, and every later run repeats those before a stop, a `set` or a mend. `Fresh` needs a commit that was asked for within the last second. A frozen run hands back what it has not read. This holds under `trust_all` too.
- **Tests:** `crates/kahn/tests/own_kinds/fencing.rs`. Their first form passed without the fix, since a paced source catches up past the old rows at once. With a slow source, the two about old rows fail without it, 3 times of 3.
- **Cost:** Such a sink gets at most one queue's worth for each commit, stands still while there is no leader, and keeps the log busy. On a crowded machine, one with a queue of one token wrote 51 rows a second; with the default 116,000, and with 16 MiB 138,000.
- **What lost:** A lease by the clock lets a cut-off worker write for its length, and still tells the log too late. Permitting positions that don't exist yet would be faster, but a replay of quiet input might never reach them.
- **What cannot be fixed here:** A worker that is paused inside the sink's own `start`, or just between the check and that call, finishes it when it wakes. Only the place that it writes to can refuse that.
