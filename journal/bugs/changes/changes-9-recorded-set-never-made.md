# A `set` on a stopped job was made late, or never

Found by an independent tester (a model).

- **How it showed:** After `cancel`, `set` and `submit`, none of 19,000 later tokens got the change.
- **Cause:** The processes were held only once a poll had found the replay over, and ran at full speed until then.
- **Fix:** They are held before the run starts, and moved on in steps while anything downstream still replays. Each step is half of what the last one shows to be needed. Holding the sinks instead was considered and dropped: a held sink can block another's replay. All changes that wait are made together, so those of one command act at one block.
- **Test:** `a_recorded_change_is_made_as_soon_as_the_saved_output_allows` in `crates/kahn/tests/commands/settings.rs`; `tests/bugs/changes/recorded_set_is_never_made.py`.
- **Cost:** A replay during which a change waits takes a second or two longer.
