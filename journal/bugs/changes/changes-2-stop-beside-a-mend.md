# `stop` beside a mend dropped acknowledged input

Found by an independent tester (a model).

- **How it showed:** A lockstep job finished with 8 of 1,600,000 acknowledged bytes, and the rest was deleted.
- **Cause:** `stop` recorded the acknowledged lengths under process ids that the mend had meanwhile shifted.
- **Fix:** The ids are looked up by name in the very state to which the record is appended, and a later mend renames them.
- **Test:** `a_stop_keeps_the_acknowledged_input_whichever_side_of_a_mend_it_is_on` in `crates/client/src/mending/tests.rs`; `tests/bugs/changes/stop_beside_a_mend_drops_acknowledged_input.py`.
