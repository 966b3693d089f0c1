# `set` was accepted for a position that could never come

- **Found by:** A tester (a model).
- **How it showed:** A stage had read its first input, of five tokens, to the end. `set` exited 0 with "from token 6 on", and all later firings used the old value.
- **Cause:** A hold is the position plus one, whether or not the input can give another token.
- **Fix:** A process whose counted input ends before its hold gets no position, like one that has ended. `set` exits 2 if no process gets one, and advises a mend.
- **What lost:** Counting all inputs would always move, but would change what the positions of stored jobs, and of `reference --changes`, mean.
- **Tests:** `test_a_set_whose_position_cannot_come_is_refused`, and `tests/bugs/reports/set_is_never_made_once_the_first_input_has_ended.py`.
- **What is left:** An input that ends only after the `set`, or that the stage never reads again, cannot be foreseen.
