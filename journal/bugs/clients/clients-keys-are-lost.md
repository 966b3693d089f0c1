# A table keyed by a stage's own objects lost its keys

- **Found by:** An independent tester (a model).
- **How it showed:** On a worker no key of the dict or set was found, with no error. df82f81 was right.
- **Cause:** A class is made empty and filled later. A table that its methods use is unpacked in between, so its keys were hashed by address. Giving each instance its own classes had exposed that.
- **Fix:** After unpacking, every table is asked for its own keys. If one is lost, the stage is unpacked again, with classes that begin with the methods of the first try. If one is still lost, it is refused.
- **Test:** `tests/bugs/clients/table_keyed_by_own_objects_loses_its_keys.py`, and `test_classes_are_as_they_were_defined`.
- **What failed:** Rehashing in place was the first idea, but a `frozenset` cannot be changed.

## The fix refused a sparse matrix

A new tester (a model) showed that the check used a subclass's own `for` and `in`. It now uses those of `dict` and `set`: `tests/bugs/clients/sparse_matrix_is_refused.py`.
