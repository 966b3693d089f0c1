# A restore parts a masked slice from its mask, and rounds a `WCS`

- **Found by:** A tester (a model), in trials of many states. It was repeated on a Python instance, and not on workers.
- **How it showed:** After a restore, masking an element of astropy's `Masked` array no longer masked it in a slice that the state held beside it. A `WCS` came back with 14 digits of its reference point, so a pixel's place moved by 3e-13 degrees.
- **Cause:** Only the masks of NumPy's masked arrays were looked at for shared memory. A `WCS` pickles itself as a FITS header.
- **Fix:** Any array's `_mask` is looked at. It costs nothing.
- **Tests:** `test_a_slice_of_astropys_masked_array_goes_on_sharing_its_mask`, and the expected failure `test_a_restored_wcs_has_all_its_digits`.
- **Open:** the `WCS`. No fix was tried. What says itself how it is pickled is taken at its word, so it needs a pickle of kahn's own for each such class.
