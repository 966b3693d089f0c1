# Gaps were counted twice after a kill

Found by a tester (a model), at 36bdd967.

- **How it showed:** With 700 gaps in one turn and a kill just after its event, events counted 900,000 bytes for 700,000.
- **Cause:** The next turn left out only the 500 gaps that the event had placed.
- **Fix:** The job's log notes where the turn ended, and a turn that finds such a note only catches up with it.
- **Tests:** `known/gaps_are_counted_twice_after_a_kill`.
- **Cost:** None.
