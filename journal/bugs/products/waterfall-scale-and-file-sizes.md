# The waterfall's scale, and the size of `dawn`'s UVH5 files

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** By reading: with one polarisation out, `imaging.waterfall` gave ratios 1.41 times too high. And files of "up to 8 GiB" took 12 GB or more.

**Cause:** The first took two equal polarisations for granted. The second counted the saved visibilities, and not the flags and weights.

**Fix:** With two polarisations the waterfall measures each block's noise, from the steps between its values. A file's integrations are counted by what they take in it.

**Test:** `test_a_waterfall_has_unit_noise_with_either_polarisation_out`, `test_no_file_of_visibilities_is_over_the_limit`.

**Cost:** None.
