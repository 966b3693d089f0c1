# Small jumps, and a jump of half the array, were not flagged

**Found by** an independent tester (a model).

**How it showed.** Four of eight antennas stepped together by 17 degrees, with a faint calibrator. For over ten integrations, baselines between the halves kept their weight, 15 to 29% off, with a stated
error of 7%. One antenna's jump of under 10% passed too, at many times its stated error.

**Cause.** Hindsight had fixed tolerances, 10% for a channel and 20% for the band, whatever error had been stated. The band's check compared each antenna with the median, which lies between two
halves, and was not made at all under a bright calibrator.

**Fix.** Both now go by the stated error. The band's check judges baselines: it keeps antennas that all agree within twice their stated errors, or within its own noise, and covers every channel.
[The solver's courses](../regression/regression-settled-gains-stay-flagged.md) follow such a step in about ten integrations. `gain_table` has version 4, and `gain_table@3` stands in for the old one; a faint night
with two jumps had 665b144's bytes in every sink.

**Test.** `science/half_the_array_jumps_unflagged`, unchanged, `a_small_jump_is_flagged_until_it_is_followed` and `over_the_band_what_has_weight_is_right_and_most_has_weight`.

**A changed test.** `a_small_jump…` ran one channel with no gain table, which no observation does. It now runs 64 channels through the band's check, with the same seeds, troubles and limit of 0.005, and
also wants 93% kept. One channel alone did not reach that limit: 0.015 became about 0.01. Doubting at 2.7 errors, and by the revised estimate as well, gave 0.0056 and flagged quiet nights.
So a jump in only a few channels is still open. The test's first form is kept as `a_small_jump_in_one_channel_is_flagged_until_it_is_followed`, which is expected to fail.

**Cost.** Data that is off by over twice its stated error loses its weight even if that is only a few percent: docs/observation.md has the shares. With the old solver the same check took up to 37% of a
drifting night, which is why that was replaced. Raising the stated errors in the gain table would keep more, but was not tried: the products find a solver's repeats by those errors.
