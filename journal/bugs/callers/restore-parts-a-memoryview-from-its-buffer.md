# A restore parts a `memoryview` from its buffer

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** A state held a `bytearray` of 1 MiB and a `memoryview` of it. After a kill the view kept its old bytes, and a sum was 4, not 8.
- **Promise:** In a restored state, views still share memory (docs/python-stages.md).
- **Cause:** cloudpickle saves a `memoryview` as `bytes`, and a `MappingProxyType` as a view of a copy. Only the comparison of the first state would notice, and it is skipped above 512 KiB.
- **Fix:** A `memoryview` is saved as an array of the same memory, and a proxy by its dict.
- **Tests:** `tests/bugs/callers/restore_parts_a_memoryview_from_its_buffer.py`, and `test_a_memoryview_follows_its_buffer_and_a_proxy_its_dict`.
- **Cost:** The `obj` of a restored view is that array.
