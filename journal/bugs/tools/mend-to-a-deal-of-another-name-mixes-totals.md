# A mend to a `deal` of another name mixes its parts' totals

- **Found by:** A tester (a model), by reading; then shown with a script. 36bdd967 has it too.
- **How it showed:** A mend gave a `deal` another name and other `counts`. It exited 0, and totals that should have been 4 and 400 were 103 and 301. Under the same name it is refused.
  A new name alone, or `--afresh` for the `deal` alone, swaps the parts unasked if it stood within a round.
- **Promise:** "A mend gives a part with a state another share of a stream only on your word" (docs/promises.md).
- **Cause:** `Difference::chooses_anew` (crates/protocol/src/mend/parts.rs) compares a `deal` only with a process of its name. A new one counts as choosing as before, whatever router it replaces.
- **Suggested fix:** Count a `deal` that is new, of another kind or started afresh as choosing anew.
- **Test:** `tests/bugs/tools/mend_to_a_deal_of_another_name_mixes_totals.py`.
