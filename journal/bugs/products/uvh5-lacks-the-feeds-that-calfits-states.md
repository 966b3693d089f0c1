# UVH5 lacked the feeds that calfits states

- **Found by:** A reviewer (a model).
- **How it showed:** A night's gains said that X points east, and its visibilities said nothing, so a Measurement Set made of them had X and Y parallel. Our own test set the feeds by hand.
- **Fix:** Both take their angles from one table.
- **Cost:** An array file still cannot state another orientation.
- **Test:** `test_pyuvdata_calibrates_the_scan_with_its_own_gains`.
