# A mend that added a lane put a `gather`'s stream out of order for good

Found by an independent tester (a model).

- **How it showed:** After a third lane was added between a `deal` and a `gather`, a count went on 122, 120, 121, 125, with exit 0.
- **Cause:** A `gather` took any input that it had not yet read to be next, as in its first round.
- **Fix:** Its state says when that round is over, in a bit that old states leave clear, and a later input gets its turn after the highest. Tokens that wait in the old lanes would still be overtaken, in any kind of join, so such a mend is refused until they have gone.
- **Tests:** `tests/bugs/changes/mend_that_widens_a_gather_shuffles_its_stream.py`; `a_new_lane_overtakes_no_tokens` in `crates/client/src/mending/tests.rs`.
- **What lost:** Asking for `--afresh` whenever a port is added would drop the tokens that a `merge` holds.
