# A renumbered antenna got the samples of another station

**Found by** an independent tester (a model).

**How it showed.** With numbers 2, 0, 1 and no `station`, each antenna got a neighbour's samples. The manual said that the default was its number.

**Cause.** The default was its place in the list.

**Fix.** Where the numbers are not the places, `station` must be given. Either default would silently swap the antennas of those who had relied on the other.

**Test.** `a_bad_table_is_refused_by_line_and_cause`, `tests/bugs/live/station_defaults_to_the_place_not_the_number.py`.
