# A source that faded had the whole array flagged

**Found by** an independent tester (a model), as a regression of the fix for [swapped antennas](science-swapped-antennas.md).

**How it showed.** The fainter of two listed sources fell to a third in mid-night, and 99% of the baselines of eight sound antennas lost their weight. Milder changes cost up to a quarter.

**Cause.** `strays.rs` blamed no antenna only if the power had risen, and under half of the array fitted. A fade lowers the power. A mild change leaves over half just under the limit.

**Fix.** The power may have changed either way. Antennas are then blamed only if at least half stay, and their baselines leave on average at most twice their variance. A swap changes no power, and leaves the rest as they were.

**Tests.** `science/fading_source_flags_the_whole_array` and `a_source_that_fades_is_no_antennas_fault`.
