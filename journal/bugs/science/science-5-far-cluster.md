# A far cluster had an arbitrary phase

**Found by** an independent tester (a model).

**How it showed.** With two clusters 12 km apart, the baselines between them were 173 degrees off, unflagged, with a stated error of 2%.

**Cause.** Each gain's variance was worked out with all others held fixed. The rounds have the same blind spot, so a weakly tied cluster also stayed near the phase that it started at.

**Fix.** `ties.rs` inverts the normal matrices, for single antennas up to 64 and for groups beyond. That gives the true variances, and turns a cluster to its best phase. Errors count from the antenna that is best
known, since a reference that moved between the clusters would make both look exact. A cluster with a weak tie is solved by averaging, and one with none has no weight.

**Test.** `a_far_cluster_is_solved_if_anything_ties_it_and_otherwise_has_no_weight` and the test of random arrays; `tests/bugs/science/far_cluster_has_an_arbitrary_phase.py`.

**Cost.** Two small inversions for each fit, and in a large array up to one more pass over the baselines. In one run on a busy machine, that was 0.4 of a fit's 0.6 ms at 48 antennas, and 11 of 59 ms at 1,200. A tie of worse than 23 degrees in one fit is not averaged.
