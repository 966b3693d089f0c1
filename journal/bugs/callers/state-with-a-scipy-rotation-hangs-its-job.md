# A state with a SciPy rotation hangs its job

- **Found by:** A tester (a model), by comparing library objects before and after a save; then shown with a script.
- **How it showed:** A stage kept `Rotation.as_matrix()` in its state. With no fault, its job of five tokens never finished: "process `stage` doesn't return". With such a matrix as a global, `Network.add` never returns.
- **Promise:** A state need only pickle, and a stage travels with its globals (docs/python-stages.md).
- **Cause:** `arrays.owner_of` (python/src/kahn/stages/arrays.py) follows `.base` until it is `None`. For memory that Cython has allocated, that chain is a loop. Most `Rotation`s, and their matrices, vectors and angles, lie in such memory.
- **Fix:** It stops at a step that it has seen. That costs nothing.
- **Tests:** `tests/bugs/callers/state_with_a_scipy_rotation_hangs_its_job.py`, and `test_memory_that_is_its_own_base_is_saved_and_shared`.
