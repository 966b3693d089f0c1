# `1.090` in a table of whole metres was 1.09 m

- **Found by:** An independent tester (a model).
- **How it showed:** The antenna was misplaced, with no word. A row named `Total` became an antenna.
- **Cause:** The first mark that was seen was taken for the decimal mark.
- **Fix:** A table is refused if its mark is not the usual one for its delimiter, and could part thousands in every number that has it. So is a row named `total` or `sum`.
- **Test:** `tests/bugs/clients/points_between_thousands_shrink_an_array.py`, and `a_bad_table_is_refused_by_line_and_cause`.
