# A field near the pole was turned in UVH5

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** With the phase centre at the pole, a source 4° away was imaged 6.4° off. At a declination of -89° it was 58″ off.

**Cause:** East was taken from the apparent direction, which aberration moves by up to 20″, and so by any angle round a pole. The file's catalogue has the stated one.

**Fix:** East is that of the stated right ascension, carried to the site and made square to `w`.

**Test:** `tests/bugs/products/field_at_the_pole_is_turned_in_uvh5.py`: 1″ off.

**Cost:** None.
