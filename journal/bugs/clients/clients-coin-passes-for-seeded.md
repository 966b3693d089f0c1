# A `start` that tossed a coin passed for seeded

- **Found by:** An independent tester (a model).
- **How it showed:** `random.choice([1, 2])` in `start` was accepted half the time, and jobs then differed, with exit 0.
- **Cause:** [The check](clients-seed-is-dropped.md) let a `start` pass if two of its states were equal, which they can be by chance.
- **Fix:** 32 more states are compared. Refusing any draw was tried first, and [refused sound stages](start-that-takes-a-matrix-logarithm-is-refused.md).
- **Test:** `tests/bugs/clients/start_that_tosses_a_coin_passes_for_seeded.py`.
- **Limit:** A choice that is rare enough still passes.
