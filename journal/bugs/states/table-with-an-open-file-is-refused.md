# A table with an open file is refused

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** A script's `Table` had its `HDUList` as an attribute, which the stage never used. The stage was refused: "cannot pickle '_io.BufferedReader' object". The message names the attribute. 36bdd967 runs it rightly.
- **Promise:** A stage's attributes travel with it (docs/python-stages.md).
- **Cause:** `tables.repair_of` now sends every public attribute of a table, which astropy's own pickle dropped.
- **Fix:** Only attributes that are plain data are sent: numbers, texts, plain arrays, and lists, tuples and dicts of those. The others stay behind, as in 36bdd967. A function or an object had also made the stage differ from the one that 36bdd967 packed, and no longer does.
- **Tests:** `tests/bugs/states/table_with_an_open_file_is_refused.py`, and `test_a_table_with_a_file_or_code_for_an_attribute_is_the_stage_that_it_was`.
- **Open:** A stage that reads such another attribute gets an `AttributeError`, as in 36bdd967: `test_a_stage_gets_a_function_that_is_an_attribute_of_its_table`, expected to fail.
