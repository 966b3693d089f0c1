# A rounded `TSAMP` beat an exact `BW`

**Found by** an independent tester (a model), by reading the code.

**How it showed.** `BW 3` with `TSAMP 0.3333` was observed at 3,000,300 samples a second.

**Cause.** `BW` was preferred only within 1e-5.

**Fix.** An observation gives such a recording the rate of `BW` as its `sample_rate`, if `TSAMP` is that interval to its last digit and has at least two more digits. A `recording` with no `sample_rate` plays as before, so stored jobs replay the same bytes. With one more digit, either may be the rounded one (`BW 0.78`, `TSAMP 1.28`), and `TSAMP` holds.

**Test.** `a_rounded_interval_gives_way_to_an_exact_bandwidth`.
