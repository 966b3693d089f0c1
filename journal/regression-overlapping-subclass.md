# Overlapping arrays of some subclasses fail a Python stage

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** An astropy `Table` and its slice, or two windows of a `np.memmap`, could not be saved.
- **Cause:** A view of a subclass is saved with its attributes, which here hold a weak reference or a mapping.
- **Fix:** Arrays that cannot be written need not share memory again, which settles the windows.
- **Test:** `tests/bugs/clients/overlapping_subclass_in_state_is_refused.py`, which is expected to fail.
- **What failed, and what is left:** The `Table` is still refused. Its own pickle copies its columns, so saving it that way would
  part it from its slice in silence, as df82f81 did.
