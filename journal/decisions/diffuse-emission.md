# Each integration's residuals weigh its baselines

**Problem.** With a quarter of the power in a Galactic plane, 20 antennas had gains that were right to 3.5°, and no weight. Every low-frequency sky has that much.
Of 54 simulated nights of 16 or 48 antennas, one had over 1% with weight. In those the gains were wrong or unknown too: on short baselines the emission is ten times the calibrator.

## Which baselines count

These were tried in NumPy, on one fit of 12 skies each, with a calibrator of flux 0.02. Figures are the share of gains within 10%, under a band of emission and then a random field with a power law.
An *even* array is 32 wavelengths across, a *compact* one 10, and a *core* has a quarter of its antennas up to 100 away.

| weights | even, 16 | core, 16 | compact, 16 | compact, 48 |
| --- | --- | --- | --- | --- |
| by noise, as before | 0.70, 0.90 | 0.04, 0.40 | 0.18, 0.37 | 0.28, 0.66 |
| none under 10 wavelengths | 1.00, 1.00 | 0.75, 0.73 | 0.19, 0.24 | 0.20, 0.41 |
| none under 4 | 0.94, 0.99 | 0.76, 0.84 | 0.68, 0.71 | 0.73, 0.96 |
| by the residuals of like lengths | 0.82, 0.91 | 0.61, 0.83 | 0.58, 0.77 | 0.76, 0.98 |
| outliers weighed down | 0.99, 0.99 | 0.51, 0.57 | 0.65, 0.58 | 0.91, 0.95 |
| **both of the last two** | 1.00, 1.00 | 0.89, 0.89 | 0.86, 0.74 | 0.95, 0.98 |

A cut is the best where there are long baselines to spare, by up to a quarter in the error. But no length suits all arrays, so it could not be a default, and there is no key for it.
Lengths alone miss a band, which is bright along one line of baselines. Counting a ring's excess four to ten times, since neighbours see the same emission, took *core, 16* from 0.85 to 0.92 on 24 skies.

Not built: a model of the emission, which needs a survey and each antenna's beam; and weights that are remembered, which would take state for each baseline.

## What else had to change

- **A misfit of 4 no longer spoils a fit** if the last one had as much. Under a real sky every bound would have been infinite.
- **Side lobes are judged by each antenna's own noise.** Unequal weights make the antennas' excesses differ, which would pass for a lobe.
- **Outliers are judged against both antennas' other baselines.** So a broken antenna's stay in, and all earlier checks of faults hold unchanged.

The rule is `rules = 2`. The generators' sky keeps 1: it has nothing that the model lacks, and its bytes are frozen. So the main benchmark does not pay for this.

## On arrays and skies that it was not fitted to

`tests/science/skies.py`, with new seeds: shells, or a band in a field of slope 1.8 to 3.5. The last three arrays were new too. Each figure is the mean share with weight in six nights, of 11 s integrations.

| array | 16 antennas | 32 | 96 | 352 |
| --- | --- | --- | --- | --- |
| even; core; four stations; three arms | 1.00 | 1.00 | 1.00 | 1.00 |
| a grid of 3 wavelengths | **0.69** | 1.00 | 1.00 | 1.00 |
| compact | **0.61** | **0.89** | 1.00 | 1.00 |

134 of the 144 nights had over 90%. True errors were 0.31 to 0.42 of the bounds, and 0.68 in the worst night. No gain with weight was 20% off.

**The misses** are arrays with no baseline much over ten wavelengths, where only 80% of 16 gains are in fact within 10%. With a flux of 0.05 those 24 nights all had over 90%.
Sixteen antennas also miss (0.23) beside 100 unlisted sources of up to a fifth of the calibrator, where 96 keep all. Twelve in a core have 0.62, and eight 0.05.

A tester (a model) made other skies, and found the limit wider. A filled disc 16 wavelengths across had 0.34 to 0.93 with 64 antennas, and 0.84 to 0.99 with 96. Errors were 0.2 to 0.52 of the bounds. An unlisted Sun of 2.5 times the calibrator left 0 to 12%.

## Cost

One polarisation of one channel, at the best of five, in three turns of a build with `opt-level = 2`:

| antennas | before | three fits from nothing | **one fit from the applied gains** |
| --- | --- | --- | --- |
| 352 | 1.9 to 2.2 ms | 4.4 to 5.5 times that | 5.3 to 5.5 ms |
| 1,200 | 22 to 23 ms | 110 to 158 ms | 61 to 62 ms |

By its declared cost, the correlator takes 270 ms for 96 blocks of 352 antennas in two polarisations. So this adds 2.5% to that.

## Wrong guesses

- I capped a lobe's height at 8, expecting large arrays to overstate it. They did not, and the cap understated an unlisted source's errors by half.
- Outliers were first weighed down from eight antennas on. Two of eight that had changed places then regained weight after 500 s. It now takes twelve.
- I doubled the error that is left of weighed-down emission. Forecasts were too large without that already.

**Left.** A listed source that fades is refitted without these weights, so under diffuse emission it should flag the array, as any other sudden change does. That was not tried.
