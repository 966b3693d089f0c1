# `export` and `reference` replaced a job's own files

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A `write_file`'s only copy became empty.
- **Cause:** They renamed `NAME.bin` over whatever was there.
- **Fix:** If a target exists and any parameter of the network names it, they refuse. `export` passes over a sink that wrote that
  file itself.
- **Test:** `tests/bugs/clients/export_empties_written_file.py`, and `python/tests/test_own_files.py`.
- **What failed, and what is left:** Never putting an empty file over a full one was simpler, but would leave an earlier job's
  output among a later one's.

## Through `dawn`

- **How it showed:** A second independent tester (a model) read that `dawn` would empty a `write_file` at `DIR/raw/SINK.bin`, and a test showed it.
- **Cause:** It exported to a scratch folder, where the check saw no such file, and moved the results.
- **Fix:** It exports straight to `raw/`.
- **Test:** `test_a_file_that_the_night_has_written_among_its_products_is_kept` in `python/tests/test_dawn.py`.
