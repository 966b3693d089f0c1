# A table with an open file is refused

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** A script's `Table` had its `HDUList` as an attribute, which the stage never used. The stage was refused: "cannot pickle '_io.BufferedReader' object". The message names the attribute. 36bdd967 runs it rightly.
- **Promise:** A stage's attributes travel with it (docs/python-stages.md).
- **Cause:** `tables.repair_of` now sends every public attribute of a table, which astropy's own pickle dropped.
- **Suggested fix:** Send only the attributes that the stage's code names, or say in the changelog that such a stage is now refused.
- **Test:** `tests/bugs/states/table_with_an_open_file_is_refused.py`.
