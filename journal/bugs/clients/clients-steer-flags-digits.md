# `steer(flag="12")` flagged antennas 1 and 2

- **Found by:** An independent tester (a model).
- **How it showed:** Antenna 12 kept its weight, with no error.
- **Cause:** A text was taken for a list of its letters.
- **Fix:** A text is passed on as it is.
- **Test:** `tests/bugs/clients/steer_flags_each_digit_of_a_text.py`.
