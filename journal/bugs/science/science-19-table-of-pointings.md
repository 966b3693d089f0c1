# A table of pointings kept the old label

**Found by** an independent tester (a model).

**How it showed.** After `pointings={"0": [...]}` the beam moved, and its filterbank file had the old position.

**Cause.** The products looked only for the key `pointings.N`.

**Fix.** They read the table too. It replaces all pointings, so a beam that it lacks goes back to its first direction, and gets a new file as well.

**Test.** `test_a_table_of_pointings_moves_its_beams_and_sends_the_others_back` in `python/tests/test_products.py`.
