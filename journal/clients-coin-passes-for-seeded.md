# A `start` that tossed a coin passed for seeded

- **Found by:** An independent tester (a model).
- **How it showed:** `random.choice([1, 2])` in `start` was accepted half the time, and jobs then differed, with exit 0.
- **Cause:** [The check](clients-seed-is-dropped.md) let a `start` pass if two of its states were equal, which they can be by chance.
- **Fix:** Only the generator counts. No number of tries would find a choice that is rare enough.
- **Test:** `tests/bugs/clients/start_that_tosses_a_coin_passes_for_seeded.py`.
- **Cost:** A `start` whose draws change nothing is refused too, until it seeds the generator.
