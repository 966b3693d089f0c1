# A listed source that has faded is fitted into the gains

**Found by:** a tester (a model), who tried that fix. It is right at 354aa458.

**How it showed:** The fainter of two listed sources faded from 0.3 to 0.09, over eight sound antennas. From 150 to 240 s later, 29% of the baselines had weight. All of their gains were over 14% off, by up to 54%, and 78% by over twice their `gain_bounds`. Their visibilities were 33% off the true sky. 354aa458 flags them all.

**Promise:** "Listed sources may fade or brighten, but no gains are solved meanwhile" (`docs/observation.md`).

**Cause, from reading:** `Calibration::update` picks `suspects` by the listed fluxes, and tries `refitted` only if there are none. As the gains age, their errors grow until a majority passes for sound. That majority is then fitted alone to the listed fluxes, and takes the fade for gains.

**Test:** `labels/listed_source_that_has_faded_is_fitted_into_the_gains`.

**Fix:** The rule that left antennas out of a fit is [undone](../../decisions/fluxes-are-fitted-before-antennas-are-blamed.md#what-failed).

**Cost** (by reading, not timed). After a lasting swap, 11 to 50% of the sound antennas keep their weight, where the undone rule kept 93% or more, as its decision records.
