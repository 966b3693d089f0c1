# An old `set` overrode the file for a process that was added later

Found by an independent tester (a model).

- **How it showed:** A new `scale_1` with `mul = 7` changed to 3 after 660 tokens.
- **Cause:** A change with one position for all matched by name for ever.
- **Fix:** A mend that adds such a process rewrites the change to name those that it was made for.
- **Test:** `tests/bugs/changes/old_set_overrides_a_process_added_later.py`.
