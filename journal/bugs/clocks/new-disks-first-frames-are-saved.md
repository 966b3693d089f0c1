# A new disk's first frames of a stepped clock were saved

- **Found by:** A tester (a model), while trying to break [the dating of drafts](last-draft-passes-for-later-frames.md).
- **How it showed:** Three of eleven clocks had stepped, and one of their two listeners restarted with an empty disk. Its first 0.13 to 0.21 s of the two that were ahead were saved as good data, in about half of the runs.
- **Cause:** The listener changed its mind about the time after 0.2 s, which starts every route over. Its answers told only of its present belief. A trace had drafts of blocks 814 to 816 with a belief since 817, and others with no belief at all. With no evidence on those, heads decided, and a tie goes to the believer. Any break that changed a belief before the vote did the same.
- **A wrong guess:** That the first vote lacked the other listener's refusal. It was there.
- **Fix:** A holder remembers its listener's last 64 beliefs, and tells by which one each draft was made (`Shelf::former_beliefs`). That one can be overruled as a present one can. It answers no objection, since where it ended is not known. Only a belief that covers the disputed block gets a ruling.
- **Tests:** `a_draft_is_overruled_though_the_belief_that_it_was_made_by_has_ended`, and `antennas/new_disks_first_frames_of_a_stepped_clock_are_saved`.
- **Cost:** Holders' answers have one more field, which is mostly empty.
