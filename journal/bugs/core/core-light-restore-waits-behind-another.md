# A light restore waited behind another job's whole restore

- **Found by:** The simulator, in seed 6227262 of 1020fc00.
- **How it showed:** On a worker that may stage only one byte, a job stayed paused for over 12 s while another read a thousand tiny pieces.
- **Cause:** Restores from the store took turns at the staging room, but light ones were offered it only after all of those.
- **Fix:** Light restores take their turns among the others.
- **Test:** The drill `a_light_restore_does_not_wait_for_the_whole_of_another`.
