# `--flag` took the place in the list

**Found by** an independent tester (a model).

**How it showed.** With antennas numbered from 1, `kahn set --flag 3` zeroed the products' antenna 4.

**Cause.** It never looked at the array file's numbers.

**Fix.** It takes the number or the name that the products have, and refuses text that is one antenna's number and another's name.

**Test.** `an_antenna_is_flagged_by_its_number_or_its_name`, `tests/bugs/science/flag_takes_the_place_not_the_number.py`.

**Cost.** A script that passed places to a renumbered array must pass numbers. `weigher_N` still goes by the place.
