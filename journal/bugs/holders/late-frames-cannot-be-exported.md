# Frames that a listener brought back too late could not be had

Found by a developer (a model), by reading.

- **How it showed:** What only a listener had heard became a gap once that was given up, or had been down for 4 s. If it came back, the frames lay on its disk until they were overwritten.
- **Fix:** It goes through the stretches that were decided without it, asks the holders for their gaps, and sets aside the frames that it has of those (`holder/salvage.rs`). They are then kept and exported as doubted ones are.
- **Test:** The drill `what_a_listener_brings_back_after_it_was_given_up_is_set_aside`.
- **Left:** Once the holders have overwritten that stretch, only the jobs' events know its gaps, and nothing is set aside. The listener may also overwrite its drafts first, if its disk is full when it returns.
  Both are likely after a wait that ended because the disks were filling. `what_a_listener_brings_back_after_the_others_have_gone_round_is_set_aside` is expected to fail.
