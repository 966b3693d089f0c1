# Overlapping arrays of some subclasses fail a Python stage

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** An astropy `Table` and its slice, or two windows of a `np.memmap`, could not be saved.
- **Cause:** A view of a subclass is saved with its attributes, which here hold a weak reference or a mapping.
- **Fix:** Arrays that cannot be written need not share memory again, which settles the windows. A `Table`'s own pickle copies its columns, and would part it from its slice in silence, as on df82f81. So it is saved as its columns, without their weak links, and made again around them.
- **Test:** `tests/bugs/clients/overlapping_subclass_in_state_is_refused.py`, and `test_a_table_and_its_slice_go_on_sharing_their_columns`.
- **What failed:** The first try refused any table with a `Time` or `Quantity` column, and the second parted the masks, which showed [another bug](../clients/clients-mask-is-parted.md).
- **A regression:** A new tester (a model) showed that a `QTable` then lost its index on a `Quantity`. A table with an index is now saved in astropy's way, with the `primary_key` that that loses, and is refused if it shares a plain column: `tests/bugs/clients/restore_drops_the_index_of_a_table.py`.
