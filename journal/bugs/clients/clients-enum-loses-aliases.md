# An enum lost its aliases

- **Found by:** An independent tester (a model).
- **How it showed:** A lookup in `__members__` took its fallback, with exit 0.
- **Cause:** cloudpickle takes the members that iteration gives, which aliases and combined flags are not.
- **Fix:** All of `__members__` is packed.
- **Test:** `tests/bugs/clients/enum_loses_its_aliases.py`, and `test_classes_are_as_they_were_defined`.
