# A mend of one of two identical lambdas was ignored

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** The old one went on running, with exit 0.
- **Cause:** Both had one name, which the unchanged one still had.
- **Fix:** The job fails by name if fewer have that digest and a new one has appeared.
- **Test:** `tests/bugs/clients/mend_misses_one_of_two_like_lambdas.py`.
