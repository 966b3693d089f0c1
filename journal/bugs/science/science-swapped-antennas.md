# Antennas that changed places kept their weight

**Found by** an independent tester (a model).

**How it showed.** With six antennas, two swapped in mid-night kept 50 to 70% of their weight, off by 120% with a stated error of 3%.

**Cause.** The fault's misfit switched off every guard. It swelled the fit's variance, skipped the band's check, and had the fit ignored as interference.

**Fix.** When a fit is spoilt, `strays.rs` compares each baseline with the model under the applied gains, and leaves out the worst antenna until the rest fit. Interference spoils all baselines and adds power, so if under half fit and the power has risen, no antenna is blamed. This is part of version 5 of `gain_solver`.

**Tests.** `science/swapped_antennas_keep_their_weight`, and in `calibration/tests.rs` a swap, a reversed array, and a source that lights up.

**Cost and limits.** Among four antennas the wrong pair is sometimes blamed too: the sound ones keep 76% of their weight. A fault that spoils over half of the antennas just as the power changes passes for [a change of the sky](science-fading-source.md). Strays stay in the beams.

**Wrong guess.** A first test asked that swapped antennas always lose their weight. In some channels a swap is only a change of gain, which is rightly solved, so the test judges the baselines' true errors.

Expected to fail, for what is left: `an_array_that_is_plugged_in_backwards_as_a_source_lights_up_loses_its_weight`, `a_gain_that_jumps_while_fits_are_ignored_is_within_its_stated_error`, `antennas_that_change_places_leave_the_beams`.

**A later fix.** Among 48 antennas, a pair whose own misfits [stand out](../../decisions/fluxes-are-fitted-before-antennas-are-blamed.md) now loses its weight: `a_swap_that_lasts_regains_no_weight`. The sound ones still lose theirs after 100 s: `a_swap_that_lasts_costs_the_others_no_weight` is expected to fail.
