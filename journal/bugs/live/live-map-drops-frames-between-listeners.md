# A map that replaced all of an antenna's listeners lost frames that all received

- **Found by:** An independent tester (a model).
- **How it showed:** In 4 to 8 of 24 moves, up to 0.1 s became a gap.
- **Cause:** Each worker follows a map at its own moment, so the old listeners could stop before the new ones began. And while none that the map named knew the time, the owner took the last partial draft for final.
- **Fix:** A listener goes on hearing an antenna for 2 s after it is dropped, and has its say in gaps meanwhile.
- **Test:** `tests/bugs/live/new_map_drops_frames_between_old_and_new_listeners.py`.
- **What failed:** Hearing on without that say still lost 45 frames.
- **Cost:** For those 2 s a worker holds the samples of its old and its new antennas, which `map` does not count against its memory.
