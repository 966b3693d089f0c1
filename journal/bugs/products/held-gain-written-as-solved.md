# A held gain that was found wrong was written as solved

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** A gain that was 100% off had no weight all night, yet calfits had it unflagged with an error of 2%. It also stayed in the beams.

**Cause:** With `hold`, the solver stated 2% and full beam weight whatever the checks found.

**Fix:** The solver withdraws a held gain that the last integration contradicts, as it does while it ignores fits. Only the weights know of the band's check, so calfits also flags a held gain that had no weight. That mends the files of earlier nights too.

**Test:** `products/held_gain_that_was_found_wrong_is_written_as_solved`, `test_a_held_gain_that_is_wrong_leaves_the_beams`.

**Cost:** A held gain that is doubted once has no weight two integrations later either. One whose antenna was absent is flagged in that integration's row. A fault that only the whole band shows stays in the beams.
