# A feeder sent masked values as numbers

- **Found by:** An independent tester (a model).
- **How it showed:** A masked -999 was saved as -999, with no error.
- **Cause:** `ascontiguousarray` drops the mask. Ports checked for NumPy's masked arrays, but not for astropy's.
- **Fix:** One check, for both and for both types, refuses them.
- **Test:** `tests/bugs/clients/masked_values_are_fed_as_numbers.py`.
- **Notes:** I guessed that masked tables and rows got through ports too. Astropy itself refuses to convert those.
