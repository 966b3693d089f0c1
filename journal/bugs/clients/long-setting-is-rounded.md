# A Python setting of over 64 bits was rounded

- **Found by:** A tester (a model).
- **How it showed:** With a seed of 128 bits, a job saved other numbers than `Trial` gave.
- **Cause:** The value travels as JSON, which the worker reads as a float.
- **Fix:** Such a first value travels as text. `set` refuses one. Refusing it at first too would have broken trials that were right.
- **Tests:** `test_a_long_whole_number_is_never_rounded`, and `tests/bugs/connectors/long_whole_setting_is_rounded.py`.
