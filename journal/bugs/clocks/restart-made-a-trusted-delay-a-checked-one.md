# A restart made a delay that was taken on trust pass for a checked one

- **Found by:** A model, looking for the mistake of [a new disk's first frames](new-disks-first-frames-are-saved.md) elsewhere.
- **How it showed:** A listener with an empty disk believed a stepped clock, and restarted again 0.5 to 2.5 s later. In six runs of six frames were saved at a wrong time, in two of them to the end of the night.
- **Cause:** Its disk had the delay, but not that nothing had checked it. So its next life tied with the listener that had seen the step, and a tie goes to the believer. Its earlier drafts had no belief at all.
- **Fix:** The note on the disk says where the delay was taken on trust (`Noted`), and that stays with the delay through a restart or a new time, until a fringe proves the clock. The earlier life's drafts are overruled by it too.
- **A first try** wrote that note only with the sender, which is not known for a second. Shorter lives still had their drafts saved.
- **Tests:** `a_clock_that_a_new_disk_took_on_trust_is_outvoted_after_a_restart_too`, and `antennas/new_disks_first_frames_of_a_stepped_clock_are_saved --again SECOND`.
- **Cost:** Disks have one more kind of label.
- **Left:** If the antenna falls silent within a few frames of that second start, those can be saved: 3 frames, in one run. By the code, they wait until they are due and are dated only then, so they pass for later ones than the other listener refused. Dating drafts by their frames' arrival was not tried.
