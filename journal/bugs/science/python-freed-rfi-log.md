# Once `rfi_log` was freed, sound gains were said not to have held

**Found by** an independent tester (a model).

**How it showed.** After `export --sink rfi_log --free`, the closing warning blamed 8.3% of the gains in place of 3.1%, and another antenna.

**Cause.** [Only the log tells](science-wrong-gains-reported-as-calibrated.md) an integration that was all flagged from one whose gain was wrong. `first_unfreed_integration` did not look at it.

**Fix.** It now starts behind the last block that a freed event may cover. The commands say that they cannot tell for the integrations before that.

**Test.** `science/freed_rfi_log_makes_sound_gains_uncalibrated`.

**Limit.** `calibrated()` and `Kahn/calibrated` stay false where an antenna has no data at all and its event is freed or not logged yet. Nothing that is left tells the two cases apart, no visibility or flag depends on it, and to raise would refuse a UVH5 file that is whole.
