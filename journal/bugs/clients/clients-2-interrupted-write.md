# An interrupted `Feeder.write` left `position` behind

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** Going on from `position` saved 123 MB of a 96 MB array.
- **Cause:** The interrupt was raised between the write and the adding of its count.
- **Fix:** `list.extend(map(...))` does both with no bytecode between them, so no handler can run there.
- **Test:** `tests/bugs/clients/interrupted_feeder_repeats_bytes.py`.
