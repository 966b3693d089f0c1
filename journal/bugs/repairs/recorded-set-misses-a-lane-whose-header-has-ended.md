# A recorded `set` is dropped for a whole stage

- **Found by:** A model, by reading a change; then shown with a script.
- **How it showed:** One of two lanes had outlasted its first input. A `set` of the cancelled job exited 0, to be "made when the job next runs". After the resume neither lane had it. In some runs the sound lane had it, as it always did before 47d5728b.
- **Promise:** `set` records the change for the job's next run (docs/changes.md).
- **Cause:** `choose` makes a change in none if one process answers `Held::MISSED`, though its command has long exited 0. Whether one does seems to depend on whether its input's end has come again by the time of the hold.
- **Fix:** Outside lockstep a position [counts all inputs](../../decisions/settings.md#which-inputs-count), so no process that goes on is missed. In lockstep this is still open.
- **Test:** `tests/bugs/repairs/recorded_set_misses_a_lane_whose_header_has_ended.py`.
