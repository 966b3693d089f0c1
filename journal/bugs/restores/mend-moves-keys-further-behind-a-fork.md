# A mend moves keys among stages that are further behind a fork

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** Two Python stages behind a `fork` each counted their own keys, and a mend gave both another hash. It was taken with no word, and every total began again at 1.
  That happened with an unchanged Python stage before each, with a `gather` before each, and with a tap before one. 354aa458 does the same.
- **Promise:** "A mend gives a part with a state another share of a stream only on your word" (docs/promises.md).
- **Cause:** `picking_lines` (crates/protocol/src/mend/parts.rs) ends a branch at its first user's code, changed or not. It drops a branch at any process with two inputs or outputs.
- **Test:** `tests/bugs/restores/mend_moves_keys_further_behind_a_fork.py`.
- **Fix:** One rule for every shape. Each branch is followed through any process, as far as the first user's code at or after a change. Two such stages on two branches need the word. It is applied to the old network as well, so stages that go count, also with their fork. A tester (a model) then found parts that feed each other, which passed for one that gets everything: `endings/mend_moves_keys_between_parts_that_talk`.
- **Cost:** A mend of two users' stages with states, anywhere behind two branches of a fork, needs `--keep-state` even if both read everything.
