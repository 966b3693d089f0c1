# A new disk's first frames of a stepped clock are saved

- **Found by:** A tester (a model), while trying to break [the dating of drafts](last-draft-passes-for-later-frames.md).
- **How it showed:** Three of eleven clocks had stepped, and one of their two listeners restarted with an empty disk. Its first 0.13 to 0.21 s of the two that were ahead were saved as good data. That happened in 7 of 15 runs, and in 2 of 8 on f9eac2f2. With its own disk, three runs were right.
- **Cause:** Not known. In one log, the restarted worker began those antennas' epochs just then, so its first vote may lack the other listener's refusal.
- **Test:** `antennas/_new_disks_first_frames_of_a_stepped_clock_are_saved`, which CI skips, since it is a race.
- **Open:** No fix was tried.
