# calfits and UVH5 gave an antenna different names

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** `Süd` and `Söd` were both `S?d` in calfits.

**Cause:** FITS has only ASCII, and the rest was replaced.

**Fix:** Both files escape such letters, as `S\xfcd`. A file of gains is matched by that spelling too. UTF-8 in FITS was rejected: astropy returns such a column as bytes.

**Test:** `leads/calfits_and_uvh5_give_an_antenna_different_names`.

**Cost:** Those names change in UVH5.
