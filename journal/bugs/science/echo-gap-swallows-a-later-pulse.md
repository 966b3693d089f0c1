# `echo_gap` swallowed pulses far beyond it

**Found by** an independent tester (a model).

**How it showed.** With a gap of 0.05 s and 1,024 channels, a pulse 0.6 s after another had no candidate and no dump.

**Cause.** Times were never compared. Any pulse of the same sweep joined a candidate that was still open, which is counted in whole blocks.

**Fix.** A candidate keeps the times of its first and last events, and an echo must be within the gap of them. This is version 3 of `sifter`; `sifter@2` stands in for an upgraded night.

**Test.** `science/echo_gap_swallows_a_later_pulse`.

**Changed check.** `science/upgraded_night_is_whole` takes its seam from the stages' `upgraded` changes. It leaves out the sifter's, which is new and feeds none of the sinks that it compares.
