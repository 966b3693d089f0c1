# An input file that was rewritten in place was spliced

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** 12,288 lines of the old file, and then those of the new, with exit 0.
- **Cause:** The file was checked only when it was opened.
- **Fix:** After each read its length and change time are looked at, and it is summed again if they have moved, before the bytes
  are used.
- **Test:** `tests/bugs/clients/input_rewritten_in_place_is_spliced.py`.
- **What failed, and what is left:** That sum covered only 4 MiB of a longer file; see [K22](../known/known-22-small-change-spliced.md).
