# Gains are flagged at a fixed tolerance, and what doesn't fit has no weight

**Problem.** d23b0ef flagged a gain that was a few of its *forecast* errors off. The seeded gains drift by up to 5% between a fit and its use,
against a forecast of 1 to 2%. So a default night kept 8% of its data, all of it right to about 6%. Yet a small jump in one channel still passed with a false error.

**Rule.** Save what each integration measured (`gain_bounds`), and flag only at a fixed tolerance. The band's check no longer
remembers stated errors at all.

**The first form failed for small arrays.** It was right for 48 antennas (100%), but four antennas with seed 4 kept 62%. Their fits are too noisy
to learn a drift in the first minute, so gains are 7% off, in opposite directions. The table is for four antennas, 100 seeds and 60 s,
with simulated visibilities; each row adds to the one before.

| form | mean share | worst | seeds under 95% |
| --- | --- | --- | --- |
| a gain may be 10% off, and two 14% apart (five whole runs) | | 62% | 1 of 5 |
| times `N / (N - 1)`, since each antenna is measured against the other | 94.9% | 59% | 33 |
| 20% apart, since errors that span the band don't add in quadrature | 97.5% | 89% | 20 |
| a channel's noise adds to its 10% in quadrature, in place of the greater of the two | 99.8% | 96% | 0 |

I had guessed that the second row would be enough. Amplitudes together keep the 14%, since nothing needed more. A keener prior for drifts was not tried:
it would change every gain and visibility, and add noise to quiet nights. Only the last form was committed.

Three antennas keep 98% on average, and 89% at worst. Four antennas with integrations of 0.8 s keep 94.8% in 5 s: the rest is not yet solved to 10%.
Two simulated channels of 1,200 antennas kept 100%, under the third form. In whole runs true errors were 0.4 to 0.9 of the bounds, and never over 2.3 bounds.

A check's distance was clipped at 16 errors, which could be under the tolerance and would understate a bound. Its error now grows so that the distance fits.

**Misfits.** d23b0ef excused a misfit if the array's power had changed too, which let swapped cables pass while a source faded. That is deleted.
In the four cases that were known, no wrong baseline has weight now. The cost: where a source fades as two antennas change places, 4 to 18% of the sound
antennas keep their weight, where over 85% did. Their visibilities are saved.

**Products.** `calibrated` is "has weight". Python's own hindsight stays only for nights of manifest version 1, whose weights alone would pass unsolved gains.

## The 20% on other seeds

When half of 6 to 11 antennas jump by up to 23°, 0.1% of the baselines with weight are over 20% off, and 0.6% over 14%. All are within their bounds. With a tolerance of 14% that is 0.1%, but seeded nights of 60 s then lose weight:

| antennas | 6 | 8 | 10 | 12 | 16 |
| --- | --- | --- | --- | --- | --- |
| the worst share of 100 seeds | 83% | 81% | 85% | 88% | 97% |
| seeds under 95% | 18 | 14 | 10 | 3 | 0 |

So arrays of 16 or more now have the 14%. Smaller ones keep the 20%, and `no_baseline_of_a_small_array_is_that_far_off_either` is expected to fail.
