# Fourteen scripts' senders were late at once

- **Found by:** A run of CI on 31b527d6, beside other tests and builds at a load of about 100.
- **How it showed:** Fourteen scripts of `antennas/`, which ran within the same two minutes, ended with "the sender was late", by over 0.1 or 0.15 s. No script before or after did.
- **Cause:** Not proved. In those minutes a reviewer ran wrappers at a real-time priority above the senders', which CI never does. It also mounted and shut down loop devices. Nothing recorded the delays.
- **Changed:** Nothing. All of them had passed with pauses of 50 ms, at a higher load. A host that holds everything up for 0.1 s while they run will fail them again.
- **A lead:** In that run `new_disks_first_frames_of_a_stepped_clock_are_saved` saved 0.4 s of a clock that had stepped back. That may be the listed step that hides behind a lag.
