# Gains that have stopped drifting stay flagged

**Open.** It came with [the following of drifts](science-drift-lags.md).

**Found by** an independent tester (a model).

**How it shows.** Eight antennas' phases drift by up to 3 degrees an integration, with a faint calibrator, and then stand still. From 12 to 27 integrations later, 30% of the baselines have no weight. 665b144 kept them all, and was nearer the truth.

**Cause**, as read from the code. `Drift::follow` gives the line the mean's place because it is far from the mean, even when it is the line that has overshot. Its stale rate fades slowly, and its variance takes the stated error over 10%.

**Test.** `science/settled_gains_stay_flagged`, which is expected to fail. No fix has been tried.
