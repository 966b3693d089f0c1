# Saving an object's parts by reference lost values, misread them and failed jobs

- **Found by:** An independent tester (a model).
- **How it showed:** In three ways, each in a state that held one of the stage's objects and a part of it.
  - The object viewed one row of a table. A kill lost what had been added to the other rows, with exit 0.
  - After a mend made an array's values floats, a view read their bits as integers. A mend of any other attribute failed the job.
  - With no fault, the job failed if the object noted a clock time, or if the array had permuted axes.
- **Cause:** [The earlier fix](../clients/clients-function-is-copied.md) saved such a part as a reference with no values, so a restore had to trust whatever lay there, or fail.
- **Fix:** A state always saves its values. `stages/sharing.py` gives it the object's own parts in place of the copies only if the attributes that they lie in are exactly as they were, in values and layout.
  It is all or nothing, so the state's own views never come apart. Rows that the object does not see are written back, but after a mend they must be equal already.
- **Test:** In `tests/bugs/clients`: `table_that_a_constant_views_is_not_saved`, `mend_fails_state_that_shares_part_of_a_constant` and `state_with_part_of_an_opened_object_fails`; and `python/tests/test_sharing.py`.
- **What lost:** Copying the object along, as a closure is, would stop a sentinel from being itself, and keep a mend's settings from it.
  Writing saved values into any array of the same layout would spoil a table that `open` builds in another order on another machine.
- **Cost:** Such a state takes the room of its parts again, and 400 bytes. Each save sums up to 16 MiB of the arrays that they were cut from; with more, a mend leaves the state its copies.
- **What is left:** If `open` never makes the shared attribute alike, the state keeps copies, as in earlier releases. Failing instead would stop every stage that only reads them.
  `test_a_part_of_an_attribute_that_open_never_makes_alike_is_still_shared` is expected to fail. It also keeps copies of a view whose base has been made read-only, and of a column of an indexed table.

Expected to fail, for what is left: `test_a_view_of_a_read_only_array_is_still_shared`, `test_a_column_of_an_indexed_table_is_still_shared`.
