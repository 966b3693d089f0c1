# A seed at the top of a stage's file was dropped

- **Found by:** An independent tester (a model).
- **How it showed:** A `start` that drew from `np.random` gave other weights at each run, with exit 0.
- **Cause:** Workers don't run that top, and trials restore a state, so they never compare two `start`s.
- **Fix:** If a `start` moves NumPy's or Python's global generator, the submitter calls it again. The stage is refused if that leaves the generator elsewhere.
- **Test:** `tests/bugs/clients/seed_at_the_top_of_a_stage_is_dropped.py`, and `test_a_start_may_draw_from_a_global_generator_only_if_it_seeds_it`.
- **What lost:** Comparing any two first states would also find clocks and unseeded generators of the stage's own, but would refuse a buffer from `np.empty`.
