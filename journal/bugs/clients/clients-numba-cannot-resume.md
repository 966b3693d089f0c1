# A stage that used Numba could never be resumed

- **Found by:** An independent tester (a model).
- **How it showed:** The unchanged file was "a different network".
- **Cause:** Numba's pickle of a function has a random id, and is made by its own copy of cloudpickle.
- **Fix:** kahn packs its parts, with an id that follows from the stage.
- **Test:** `tests/bugs/clients/stage_with_numba_cannot_resume.py`.
- **Cost:** A job that an earlier release stored still has its random id. Mend it.
