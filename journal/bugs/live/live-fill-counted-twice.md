# A stop's fill was counted twice for two sources of one antenna

- **Found by:** An independent tester (a model), by reading; then shown with a script.
- **How it showed:** The events counted 58,650,000 bytes of gaps for 35,190,000 zeros.
- **Cause:** The fill was added to a station's gaps once for each of its sources, and each source then reported them all.
- **Fix:** It is added once for each station.
- **Test:** `tests/bugs/live/stops_fill_is_counted_twice_for_two_readers.py`.
