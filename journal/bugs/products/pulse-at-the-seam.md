# A pulse at the seam of `follow` and `dawn` was in no table

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** A pulse in the last seconds of the last freed span was in neither directory's table, and both commands exited 0.

**Cause:** The search saves a candidate after its span may be freed. `dawn`, and a follower in a new directory, left out all from before their first integration.

**Fix:** Every table has every candidate. `calibrated` is empty where the weights are gone.

**Test:** `products/pulse_at_the_seam_of_follow_and_dawn_is_in_no_table`.

**Cost:** Two directories of one night may list the same candidate.
