# A restore parts a masked slice from its mask, and rounds a `WCS`

- **Found by:** A tester (a model), in trials of many states. It was repeated on a Python instance, and not on workers.
- **How it showed:** After a restore, masking an element of astropy's `Masked` array no longer masked it in a slice that the state held beside it. A `WCS` came back with 14 digits of its reference point, so a pixel's place moved by 3e-13 degrees.
- **Cause:** Only the masks of NumPy's masked arrays were looked at for shared memory. A `WCS` pickles itself as a FITS header.
- **Fix:** Any array's `_mask` is looked at. It costs nothing.
- **Tests:** `test_a_slice_of_astropys_masked_array_goes_on_sharing_its_mask`, and `test_a_restored_wcs_has_all_its_digits`.

## The `WCS`

- **Also found** (by a model, while fixing it): A restore turned a `cd` or `crota` matrix into `pc`. A save converted the running state's units. A `WCS` among a stage's attributes reached workers rounded too.
- **Fix:** `stages/wcs.py` pickles a twin in astropy's way, and adds a header of 17 digits and the exact attributes, which are written over the result. `likeness` ignores that repair, so unfinished jobs are still the same network.
- **Tests:** `test_neither_a_save_nor_a_restore_changes_what_a_wcs_answers`, `test_a_stage_gets_its_scripts_wcs_and_is_the_stage_that_it_was`.
- **Measured:** Of 260 cases, mostly astropy's sample headers, its own pickle gave the same bits in 182, and this gives them in 244.
- **What failed:** The attributes alone miss the coefficients of TPV and DSS distortions, which only a header has.
- **Cost:** A second header in each save of a `WCS`. A mend that changes only the last digits of one in the code is still not noticed.
- **Open:** The other 16 have SIP distortions whose header made wcslib keep an empty distortion of its own, as `A_DMAX` does. No header that it writes says so, and `wcs_world2pix` then rounds otherwise:
  `test_a_restored_wcs_with_a_bound_on_its_distortion_rounds_as_before`, expected to fail.
