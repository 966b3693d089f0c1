# A `set` in lockstep misses a lane whose header ends first

- **Found by:** A model, by reading a change; then shown with a script.
- **How it showed:** One lane had read 2 of its 5 headers, and the other 10. `set` exited 0, and only the second ever got the gain.
- **Promise:** A process that goes on with another input has the change refused for all (docs/changes.md).
- **Cause:** A shard asks `ends_before` of its own hold. `choose` then raises the position to the common one, which lies beyond that input's end.
- **Fix:** Shards tell where a counted input ends, in place of a mark for "missed", and the leader compares the common position with that. An end that comes after the choice is still missed.
- **Test:** `tests/bugs/repairs/set_in_lockstep_misses_a_lane_whose_header_ends_first.py`.
