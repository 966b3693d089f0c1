# A mend reads waiting numbers as records

- **Found by:** A model, by reading a change; then shown with a script.
- **How it showed:** A Python stage that writes records took a `map`'s place. The mend exited 0, and the waiting 1, 2 and 3 were saved as 1e-45 and the like. Before 1ff1b797 it was refused.
- **Promise:** A mend is refused if the output that made waiting tokens gets another type (docs/changes.md).
- **Cause:** `Layout::contradicts` (`mend/layouts.rs`) compares `element` with `element` and `detail` with `detail`. A Rust output has only the first, and a Python output of a type with no name only the second, so nothing is compared.
- **Suggested fix:** Have such a Python output say that it is not plain bytes, and let that contradict any named element.
- **Test:** `tests/bugs/repairs/mend_reads_waiting_numbers_as_records.py`.
