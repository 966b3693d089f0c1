# A source that the model lacks left the stated errors small

**Found by** an independent tester (a model).

**How it showed.** With an unlisted source of half the calibrator's flux, gains were off by 27% with a stated error of 2.6%.

**Cause.** The misfit was averaged down as noise, though it is the same in every integration.

**Fix.** `excess.rs` averages the misfit beyond what noise leaves, and adds it to the stated error whole. The script's gains are now unsolved; with a fainter source they stay solved, with a true error.
Taking the excess for independent noise still understated errors 2.6 times at 80 antennas, as a source in a side lobe adds up over baselines. The spread of the antennas' excesses measures that lobe.

**Test.** `a_source_that_the_model_lacks_is_in_the_stated_errors`, `tests/bugs/science/unmodelled_source_leaves_errors_small.py`.

**Limits.** True errors are 1.0 of the stated ones with 30 and 80 antennas, and 1.3 to 1.5 with eight; among only those that stay solved beside a source of a fifth of the flux, 1.9. A source that the array
cannot tell from the calibrator leaves no misfit: the visibilities are those of other gains.
