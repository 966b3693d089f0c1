# A pandas object in a Python state failed the job

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** The save was refused for two arrays that shared memory.
- **Cause:** The fix for views refused arrays of objects, or of a subclass, that had one owner, even if they did not overlap.
- **Fix:** A state is pickled once to learn which arrays overlap, and again only if some do. Views of objects and of subclasses
  are then restored as views.
- **Test:** `tests/bugs/clients/pandas_state_is_refused.py`; `python/tests/test_states.py`.
- **What failed, and what is left:** A state with overlapping arrays takes twice as long to save.
