# Many antennas understated the gains' errors

**Found by** an independent tester (a model).

**How it showed.** With 60 antennas and a flux of 0.05, gains were off by 5.8% with a stated error of 2.2%.

**Cause.** The fit took the baselines' noises to be independent, though an antenna's noise times the source is in all its baselines. The test of random arrays made the same mistake, so it could not see this.

**Fix.** The variance has that term, from the traces of the model. Weak ties between clusters have it twice. The script now gives 3.1% against 3.4%.

**Test.** The solver's tests now draw visibilities from Wishart's distribution, as Gaussian voltages give them. Over 400 random arrays and skies, true errors are 0.80 of the stated ones.
`stated_errors_are_true_for_any_number_of_antennas_and_sources` holds each of 16 cases to 0.7 to 1.2. `tests/bugs/science/many_antennas_understate_gain_errors.py` shows it on recordings.

**Cost.** `gain_solver` has version 4, and the seeded sky's bytes change: stop observations before upgrading. A few more gains count as poor. For a source brighter than the noise, errors are overstated.
One test had assumed that the seeded sky has no poor gain; it now allows for two, which have a block or two to go by.
