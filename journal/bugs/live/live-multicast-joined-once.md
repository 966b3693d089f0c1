# Workers that started before the antennas' network lost the rest of the night

- **Found by:** An independent tester (a model).
- **How it showed:** After a power cut the interface got its address 5 s after the workers started, and no later frame was saved.
- **Cause:** A multicast group was joined only when the map changed, and a failure was just a warning.
- **Fix:** Each second a socket joins its group on every interface that now leads to a sender, and a socket that could not be opened is tried again. That failure is an event.
- **Test:** `tests/bugs/live/multicast_group_is_never_joined_after_an_early_start.py`.
