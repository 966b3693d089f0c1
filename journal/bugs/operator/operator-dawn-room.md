# `dawn` stopped a night whose products did not fit

- **Found by:** An independent tester (a model).
- **How it showed:** With 1.2 times the saved bytes free, it stopped the night, and then ran out of room.
- **Cause:** It took the saved bytes for the products' size. UVH5 has 13 bytes for 8, and needs scratch files.
- **Fix:** It counts those, and the integrations that the stop may yet finish: two, or all that the live input has samples for.
- **Test:** `tests/bugs/operator/dawn_stops_a_night_whose_products_do_not_fit.py`, and `test_the_products_of_a_backlog_need_room_too`.
- **Cost:** It may refuse a folder that would just do; after `kahn stop` it tries anyway. It cannot know which pulses a backlog will dump. `dawn` can then be repeated elsewhere.
