# A source that faded had the whole array flagged

**Found by** an independent tester (a model), as a regression of the fix for [swapped antennas](science-swapped-antennas.md).

**How it showed.** The fainter of two listed sources fell to a third in mid-night, and 99% of the baselines of eight sound antennas lost their weight. Milder changes cost up to a quarter.

**Cause.** `strays.rs` blamed no antenna only if the power had risen, and under half of the array fitted. A fade lowers the power. A mild change leaves over half just under the limit.

**Fix.** The power may have changed either way. Antennas are then blamed only if at least half stay, and their baselines leave on average at most twice their variance. A swap changes no power, and leaves the rest as they were.

That let [swapped antennas regain their weight](science-swap-and-a-change-of-level.md), so the rule has changed again.

**Tests.** `science/fading_source_flags_the_whole_array` and `a_source_that_fades_is_no_antennas_fault`.

**Still open.** If one source brightens as much as another fades, eight antennas keep 10% of their weight (`science/sky_that_changes_at_a_steady_power_is_flagged`). The rule tells a new sky from an array that is plugged in backwards only by the power, and flagging is the safer mistake. When the main source falls by a third they keep 72%, where they kept 97% with no rule for strays; the cause of that was not found.
A fade of a quarter costs 24 antennas up to 31% of their weight, for three integrations.

**What failed.** Asking five or more antennas for that mean of two even at a steady power changed none of these figures by over three points.

**A later fix.** That rule was deleted, and the whole array was flagged again. Now [the fluxes are fitted](../../decisions/fluxes-are-fitted-before-antennas-are-blamed.md), and a fade keeps its weight. The case of a steady power stays open.
