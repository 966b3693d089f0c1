# Small memoryviews save their whole buffer

- **Found by:** A tester (a model), by comparing saved states with those of 36bdd967.
- **How it showed:** 20 small slices of a large `bytearray` were saved in 21 MB, and by 36bdd967 in 402 B.
- **Cause:** A view was saved with its buffer, so that the two would go on sharing memory.
- **Fix:** Views are first saved alone. The state is pickled again with their buffers if it has one of those, if two views overlap, or if it has met a constant.
- **Tests:** `test_views_are_saved_without_a_buffer_that_nothing_else_leads_to`, `test_a_memoryview_follows_another_view_of_its_buffer` and `test_a_memoryview_follows_the_buffer_of_a_constant`.
- **Cost:** In those three cases, each save pickles the state once more and has the whole buffers. So has a view with gaps.
