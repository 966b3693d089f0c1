# A mend put `initial` tokens in a second time

Found by an independent tester (a model).

- **How it showed:** A delay line saved `766 7 8 9 767`, and a loop of one token ran with two.
- **Cause:** They were added whenever the writer's port was new.
- **Fix:** Each old set must be found again at its writer or its reader, and is then not put in. Only a set that is left over, on a new port, is. Any other change of `initial` is refused; before, it was ignored.
- **Test:** `initial_tokens_are_put_in_once` in `crates/client/src/mending/tests.rs`; `tests/bugs/changes/mend_puts_initial_tokens_into_the_stream.py`.
