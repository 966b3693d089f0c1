# An old `set` overrode the file for a process that was added later

Found by an independent tester (a model).

- **How it showed:** A new `scale_1` with `mul = 7` changed to 3 after 660 tokens.
- **Cause:** A change with one position for all matched by name for ever.
- **Fix:** A mend that adds such a process rewrites the change to name those that it was made for.
- **Test:** `tests/bugs/changes/old_set_overrides_a_process_added_later.py`.

## A change that was only recorded

- **How it showed:** A second independent tester (a model) saw a `set` that had no position yet reach a process that a later mend added.
- **Cause:** The first fix narrowed a change through its positions, and this one had none.
- **Fix:** Every change now lists the processes that were added since, under `except`.
- **Test:** `tests/bugs/changes/recorded_set_overrides_a_process_added_later.py`.

## After an upgrade

A tester (a model) suspected that a process which an earlier release had added, and given an old change, would lose that. It does not, since old mends leave `except` empty:
`tests/bugs/changes/set_and_mend_of_an_earlier_release_keep_their_meaning.py`.
