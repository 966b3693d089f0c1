# A class's attributes were in alphabetical order on workers

- **Found by:** An independent tester (a model).
- **How it showed:** Steps taken from `vars(Steps)` ran out of turn, with exit 0.
- **Cause:** cloudpickle sorts them, and only ports were put back in order.
- **Fix:** If any of a stage's code names `vars` or `__dict__`, all attributes keep their order. Other stages are packed as before, so that their jobs resume.
- **Test:** `tests/bugs/clients/class_attributes_are_sorted_on_workers.py`.
