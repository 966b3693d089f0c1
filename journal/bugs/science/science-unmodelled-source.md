# A source that the model lacks left the stated errors small

**Found by** an independent tester (a model).

**How it showed.** With an unlisted source of half the calibrator's flux, gains were off by 27% with a stated error of 2.6%.

**Cause.** The misfit was averaged down as noise, though it is the same in every integration.

**Fix.** `excess.rs` averages the misfit beyond what noise leaves, and adds it to the stated error whole. The script's gains are now unsolved; with a fainter source they stay solved, with a true error.
Taking the excess for independent noise still understated errors 2.6 times at 80 antennas, as a source in a side lobe adds up over baselines. The spread of the antennas' excesses measures that lobe.

**Test.** `solved_gains_beside_an_unlisted_source_are_within_their_errors`, `tests/bugs/science/unmodelled_source_leaves_errors_small.py`.

**A second fix.** The first test had been tuned until it passed, and counted unsolved gains too. Among solved ones, true errors were 1.9 of the stated ones: a source in a high lobe leaves the least misfit, so
those that passed were the worst. The lobe's height was capped, and a median understated it. It is now a mean, and its constants were fitted to the true errors of 17,000 random nights. On other seeds, true errors
are 0.7 to 1.1 of the stated ones from six antennas up. The loose test is gone.

**Limits.** Four or five antennas often take a source up whole, and are off by 2.7 times their stated errors beside one of up to 0.3 of the flux. Seven times the excess did not change that, and only flagged more.
`four_or_five_antennas_show_an_unlisted_source` is expected to fail. A source that the array
cannot tell from the calibrator leaves no misfit: the visibilities are those of other gains.

**A last try for four or five antennas.** With the solver's courses they are off by 2.4 stated errors. Unsolving every gain whose array shows an excess of even one standard error made that 3.1, and took 3.5% of
quiet nights' data: what is left is what shows nothing. If all antennas but one see the source at one phase from the calibrator, the visibilities are exactly those of other gains and no source, and with four or five
that is often nearly so. Within a channel the two nights cannot be told apart, and a larger error for both would overstate a quiet night's, or flag it. Not tried: a wide band or a long night turns those phases,
so the excess of other channels or times could bound the error. The solvers have no way to share it.

**Other channels, tried.** In NumPy, on ten recorded nights of four or five antennas, each stated error was raised to a quantile of its antenna's over the band. Seven nights had no solved gain anyway. In the two bad ones, true errors went from 7.9 and 5.9 stated ones to 5.1 and 4.9 with the median, and to 2.4 and 2.8 with the ninth decile.
That is still wrong, and interference in a tenth of the band would unsolve the rest, so it was not built. `four_or_five_antennas_state_the_errors_that_an_unlisted_source_makes` is expected to fail.
