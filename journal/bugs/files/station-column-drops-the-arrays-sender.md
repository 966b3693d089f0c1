# A table's `station` column dropped the array's sender

- **Found by:** A reviewer (a model).
- **Cause:** Any live column made an `input` of the antenna's own, which replaced the array's whole. A `recording` column dropped the array's `thread` or `ignore_start` likewise, with no word.
- **Fix:** An antenna's `input` takes the keys that it lacks from an array's `input` of its kind. One that has a sender or path in place of the array's stands alone as before, and a bare `live` is still fed.
- **Cost:** Keys that were stated and ignored now count.
- **Test:** `a_tables_columns_complete_the_arrays_input`.
