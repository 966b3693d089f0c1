# A step of all antennas' amplitudes was not flagged

**Found by** an independent tester (a model). 665b144 has it too.

**How it showed.** All gains rose by 25%, under a faint calibrator. For five integrations, over 90% of the data kept its weight, up to 55% too high, with stated errors of 6 to 9%.

**Cause.** The band's check took a baseline's error for the difference of two antennas' checks. That holds for phases, but errors of amplitude add up.

**Fix.** It also judges the sum. Each check is made against the other antennas, so their mean error is taken out of it. Channels leave out antennas that they doubt, so that share is only known to lie
between the checks' mean and median, and the kinder end is taken. With either alone, one antenna's jump would count against all. The first antenna is judged by itself, or one would always stay.

**Test.** `science/level_step_of_the_array_keeps_its_weight` and `a_step_of_amplitudes_costs_only_the_baselines_that_it_spoils`.

**Cost.** After such a step no baseline has weight for about four integrations.
