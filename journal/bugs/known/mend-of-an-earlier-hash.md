# A mend of a hash before a user's router split totals by key

- **Found by:** It was a known limit (K31), which a tester (a model) showed on the real programs.
- **How it showed:** One Python stage computed a hash, and the next dealt by it. A mend changed the hash, and all six totals were wrong, with exit 0.
- **Cause:** `chooses_anew` asked only whether the router had itself changed.
- **Fix:** It asks whether anything before it has. The same gap was there for a `deal`'s `counts`, and for filters that share a `fork`'s stream.
- **Tests:** `whatever_picks_a_part_needs_a_word_on_their_states`, and `tests/bugs/known/mend_of_a_hash_before_the_router_splits_totals.py`.
- **Cost:** Any mend before a router needs `--keep-state` or `--afresh` for the parts that have states.
