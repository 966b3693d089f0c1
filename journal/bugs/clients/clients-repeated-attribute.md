# An attribute that repeated its base's was dropped

- **Found by:** An independent tester (a model).
- **How it showed:** A mixin's value won, with exit 0.
- **Cause:** cloudpickle takes it for inherited.
- **Fix:** It is packed, if any of the stage's classes has several bases, or its code lists attributes.
- **Test:** `tests/bugs/clients/attribute_that_repeats_its_base_is_dropped.py`.
