# A `set` in lockstep misses a lane whose header ends first

- **Found by:** A model, by reading a change; then shown with a script.
- **How it showed:** One lane had read 2 of its 5 headers, and the other 10. `set` exited 0, and only the second ever got the gain.
- **Promise:** A process that goes on with another input has the change refused for all (docs/changes.md).
- **Cause:** A shard asks `ends_before` of its own hold. `choose` then raises the position to the common one, which lies beyond that input's end.
- **Suggested fix:** Have a shard tell where an input that has ended ends, and compare the chosen position with that.
- **Test:** `tests/bugs/repairs/set_in_lockstep_misses_a_lane_whose_header_ends_first.py`.
- **Open:** That changes the shards' answer, and still misses an input whose end comes after the choice. No fix was tried.
