# A global of a subclass of `ndarray` lost its attributes

- **Found by:** An independent tester (a model).
- **How it showed:** On workers they had their defaults, with exit 0.
- **Cause:** NumPy's pickle, and that of a `defaultdict`, leave them out. States are checked for that, and code was not.
- **Fix:** They are packed with it.
- **Test:** `tests/bugs/clients/global_array_loses_its_attributes_on_workers.py`.
