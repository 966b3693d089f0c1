# An unlisted source is fitted into the gains of a few antennas

**Found by:** a tester (a model), who tried that fix. It is right at 354aa458.

**How it showed:** An unlisted source of 0.15 lit up beside listed ones of 0.6 and 0.3, over eight sound antennas. From 150 to 240 s later, 27% of the baselines had weight. The gains of 78% of those were over 14% off, by up to 49%, and their visibilities 19% off the true sky. 354aa458 flags them all.
Of 36 random arrays of six to eight, 12 had such gains on a quarter or more of the baselines that kept weight. `gain_bounds` mostly admits the error.

**Promise:** Data has no weight "if its gain may be over 10% off" (`docs/observation.md`). The known exceptions are an array of four or five, and a misfit that lasts 300 s.

**Cause, from reading:** After 30 s of doubt, `Calibration::update` leaves out the strays and fits the rest. They were chosen for fitting the model best, and are only four or five, so the source passes for their gains. `take_in_others` then keeps those gains fresh.

**Test:** `labels/unlisted_source_is_fitted_into_the_gains_of_a_few_antennas`.

**Fix:** The rule that left antennas out of a fit is [undone](../../decisions/fluxes-are-fitted-before-antennas-are-blamed.md#what-failed).

**Cost** (by reading, not timed). After a lasting swap, 11 to 50% of the sound antennas keep their weight, where the undone rule kept 93% or more, as its decision records.
