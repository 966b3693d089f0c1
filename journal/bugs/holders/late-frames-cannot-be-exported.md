# Frames that a listener brought back too late could not be had

Found by a developer (a model), by reading.

- **How it showed:** What only a listener had heard became a gap once that was given up, or had been down for 4 s. If it came back, the frames lay on its disk until they were overwritten.
- **Fix:** It goes through the stretches that were decided without it, asks the holders for their gaps, and sets aside the frames that it has of those (`holder/salvage.rs`). They are then kept and exported as doubted ones are.
- **Test:** The drill `what_a_listener_brings_back_after_it_was_given_up_is_set_aside`.
- **Later:** Once the holders had overwritten that stretch, nobody knew its gaps, and nothing was set aside. A listener that was given up now sets aside all that it has of such a stretch.
  The drill is `what_a_listener_brings_back_after_the_others_have_gone_round_is_set_aside`. That costs room in the store for frames that may be no gaps.
- **Left:** The listener may overwrite its drafts first, if its own disk has gone round: `what_a_listener_alone_has_heard_outlasts_its_own_disks_going_round` is expected to fail. One that was killed while cut off, and not given up, sets aside only the gaps that holders still know.
- **Cost** (by reading, not timed): Each holder looks once a second for such stretches. Frames that are set aside take room on its disk, and in the job's store until `rm`.
