# A registry of subclasses had every class twice

- **Found by:** An independent tester (a model).
- **How it showed:** Each correction was applied twice, with exit 0.
- **Cause:** Making a class on the worker ran its base's `__init_subclass__` again, on a list that was also sent.
- **Fix:** The user's own hooks, those of metaclasses too, are passed over while a packed class is made.
- **Test:** `tests/bugs/clients/registry_of_subclasses_is_doubled.py`, and `test_classes_are_as_they_were_defined`.
- **Cost:** A hook that registers its class with an installed package no longer does so on workers. Do that in `open`.
- **What failed:** That broke a hook which called `numbers.Real.register`, as a new tester (a model) showed. Registrations with `numbers` and `collections.abc` now travel with the class: `tests/bugs/clients/hook_no_longer_registers_a_class.py`.
