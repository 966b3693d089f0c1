# A mend reads waiting numbers as records

- **Found by:** A model, by reading a change; then shown with a script.
- **How it showed:** A Python stage that writes records took a `map`'s place. The mend exited 0, and the waiting 1, 2 and 3 were saved as 1e-45 and the like. Before 1ff1b797 it was refused.
- **Promise:** A mend is refused if the output that made waiting tokens gets another type (docs/changes.md).
- **Cause:** `Layout::contradicts` (`mend/layouts.rs`) compares `element` with `element` and `detail` with `detail`. A Rust output has only the first, and a Python output of a type with no name only the second, so nothing is compared.
- **Fix:** An output with no element, whose layout is not that of a row of bytes, contradicts one that has only an element, in both directions. It is not taken to pass on its inputs' tokens.
  `layouts_in` also misread the pickle of an `np.record` dtype, which would refuse a sound mend of an earlier release's job. It now knows that type.
- **Cost:** A Python output of `uint8` with several axes counts as such a type too, so that mend waits for an empty channel.
- **Test:** `tests/bugs/repairs/mend_reads_waiting_numbers_as_records.py`, and `python/tests/test_layouts.py`.
