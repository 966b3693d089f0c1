# `set` is refused for a lane that has read everything

- **Found by:** A model, by reading a change; then shown with a script.
- **How it showed:** One lane had read both its inputs to their ends, and its last token waited for room. Each `set` of the stage exited 2 meanwhile. Before 47d5728b the other lane got the change.
- **Promise:** Only a process that goes on with another input has the change refused for all (docs/changes.md).
- **Cause:** `hold_for_setting` answers `Held::MISSED` for any open process with several inputs, though the others have ended and are empty. Backpressure can keep it open for any time.
- **Fix:** It answers so only if another input is open or has tokens.
- **Test:** `tests/bugs/repairs/set_is_refused_for_a_lane_that_has_read_everything.py`.
