# An unchanged Python script could not resume its job

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A set of strings in the code made every run a different network.
- **Cause:** Sets were pickled in the order of the hash seed, and a `TypeVar` with a random id.
- **Fix:** Sets are packed sorted, and a `TypeVar` with no id.
- **Test:** `tests/bugs/clients/same_python_script_cannot_resume.py`; four seeds in `python/tests/test_states.py`.
- **What failed, and what is left:** `reducer_override` never sees a set, so `persistent_id` does it. A plain sorted list as that
  id would be read half built where a set is reached from its own members' class.
