# The holders' simulation could pass a false gap

- **Found by:** An independent tester (a model), who read the changed checks.
- **How it showed:** A draft was forgotten if its disk lost it at any time before the job *read* the block, which can be a minute after the seal. So was one that a power cut took, however long it had waited to be written.
- **Cause:** The simulation did not know when a block was decided.
- **Fix:** It notes when the owner first sent the seal, or the log made the block a gap. A frame is excused only if a fault had taken it from that disk by then, in every version, and a power cut excuses only what there was no time to sync.
  A listener that showed no life must have done so before then too.
- **Test:** `a_false_gap_is_found_though_its_frames_are_lost_before_it_is_read` in `crates/journal/src/sim/drills.rs`. The stricter check found no fault of the holders in 2,000 seeds.
- **What failed:** A first try never forgot a holder's draft, and failed 10 of 24 seeds. It was not kept, so why is a guess: while a draft is lost, the last epoch names its holder for all later blocks, though the next epoch seals them.
  Judging again at each power cut whether a draft was due failed seed 525, where an unsynced draft outlasted one cut and not the next. It is now judged once.
  Seed 1328 failed because lost drafts, now remembered, counted as heard where the check asks whether a silence may wait for the operator. They don't, as before.
