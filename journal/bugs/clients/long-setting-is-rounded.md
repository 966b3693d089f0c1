# A Python setting of over 64 bits was rounded

- **Found by:** A tester (a model).
- **How it showed:** With a seed of 128 bits, a job saved other numbers than `Trial` gave.
- **Cause:** The value travels as JSON, which the worker reads as a float.
- **Fix:** It is refused when the stage is added, as `set` refuses it. A text can hold it.
- **Tests:** `test_a_whole_number_that_json_would_round_is_refused`, and `tests/bugs/connectors/long_whole_setting_is_rounded.py`.
