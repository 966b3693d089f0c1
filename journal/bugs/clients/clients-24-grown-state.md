# A job whose Python state passed `state_bytes` could never go on

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** The mend was refused, and the old network failed again.
- **Cause:** The limit failed the save, and so also the checkpoint that is taken for a mend.
- **Fix:** A save never fails for its size. The next firing does, which can be mended like any other failure.
- **Test:** `tests/bugs/clients/grown_python_state_cannot_be_mended.py`.
