# A package that a stage used only through a ufunc was not compared

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A job that used `erf` ran on a worker with another SciPy.
- **Cause:** Packages were found by `__module__`, which SciPy's ufuncs lack.
- **Fix:** Every module that unpacking the stage takes something from counts.
- **Test:** `tests/bugs/clients/package_of_a_ufunc_is_not_compared.py`.
