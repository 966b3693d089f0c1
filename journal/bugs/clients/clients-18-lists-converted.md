# A list of NumPy values was converted with loss

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** 300 was saved as 44.
- **Cause:** Whatever was not itself an array was cast.
- **Fix:** Every value is compared after the conversion. That also refuses 1.5 for an integer port, and a large integer that a
  float would round. Offsets given to `stream`, `read_into` and `feed` become Python's integers before any arithmetic.
- **Test:** `tests/bugs/clients/list_of_numpy_values_converted.py`; `python/tests/test_states.py`.
