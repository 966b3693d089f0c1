# A small `s` put a southern site in the north

- **Found by:** An independent tester (a model).
- **How it showed:** `26° 42′ 11.9″ s` was read as north, with no word.
- **Cause:** `s` passed for a second mark of seconds.
- **Fix:** In degrees, it marks seconds only after `m`, and only once.
- **Test:** `tests/bugs/clients/small_s_puts_a_southern_site_in_the_north.py`, and `every_usual_spelling_is_read_and_no_other`.
