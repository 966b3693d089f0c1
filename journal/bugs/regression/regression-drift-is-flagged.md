# Steadily drifting antennas were flagged

- **Found by:** CI, after gains' stated errors were made to count drift.
- **How it showed:** With phases that drift by up to 2° in an integration of 65 s, only 57% of the last data was unflagged. The control of an older script wants over 90%.
- **Cause:** A gain was the mean of its fits, applied two integrations late, so the flags were true. Random nights showed more: the mean restarts whenever it has fallen far behind,
  which hid most of its lag from the stated error. With drifts of up to 2.3° an integration, a third of the data was flagged, and the rest was off by 2.5 to 2.9 times its stated errors.
- **Fix:** `drift.rs` draws a line through the fits, and uses it as far as the odds speak for it. The script's control keeps 98%. The same nights keep 98 to 99%, at 0.8 to 1.0 of their stated errors.
- **What failed:** Going by the line's distance from the mean alone lost swinging drifts each time that they turned. Without the mean's random walk, the line won on steady gains too. Noisy fits unsolved
  steady gains by chance, so a vague line needs better odds. Taking the median lead from all gains made the X-Y phase jitter; that phase is now held on the followed gains. A smooth changeover magnified rounding, and missed the NumPy model's limit.
- **Test:** `tests/bugs/science/stale_gains_pass_as_calibrated.py`, unchanged, and `drifts_are_followed`, whose seeds were not tuned on.
- **Cost:** `gain_solver` has version 5, its state has 32 more bytes for each input, and the seeded sky's bytes change.
- **Limits:** Swinging drifts, and those too slow to tell from noise, leave true errors at up to 1.4 of the stated ones, with up to 1.5% of baselines over four errors off. A jump of under 20% passed for two integrations. From 10% on it now takes the weight, if one channel's fit shows it
  (`a_jump_of_over_a_tenth_takes_the_weight_until_it_is_followed`). Flagging smaller ones would throw away data that counts as solved, and its error is saved before the jump can be known:
  `a_small_jump_is_flagged_until_it_is_followed` is expected to fail.
