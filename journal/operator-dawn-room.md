# `dawn` stopped a night whose products did not fit

- **Found by:** An independent tester (a model).
- **How it showed:** With 1.2 times the saved bytes free, it stopped the night, and then ran out of room.
- **Cause:** It took the saved bytes for the products' size. UVH5 has 13 bytes for 8, and needs scratch files.
- **Fix:** It counts those, and two integrations that the stop may yet finish.
- **Test:** `tests/bugs/operator/dawn_stops_a_night_whose_products_do_not_fit.py`.
- **Cost:** It may refuse a folder that would just do; after `kahn stop` it tries anyway. It cannot know what a job that is far behind will still save. `dawn` can then be repeated elsewhere.
