# Frames that a listener had heard were lost

Found by an independent tester (a model). Killing all workers lost up to 0.3 s. A listener that had heard nothing before lost its first frames.

**Cause.** Drafts waited up to 0.6 s for their seals, to share a sync. A listener needed 0.1 s of samples to believe a time, and the owner sealed by an answer from before that.

**Fix.** Drafts are written at once. A time that agrees with the date is believed after 0.5 s, however little was heard, and a listener that had no say is asked again before a gap.

**Test.** `a_block_is_on_the_disks_as_soon_as_it_is_heard` and `a_listener_that_hears_only_one_frame_is_heard` in `crates/journal/src/sim/drills.rs`. The simulation's excuse for a listener that knows no time is gone.

**Cost.** Up to ten more syncs a second on each worker, and a draft that is repaired is written twice. Neither was measured.

**What it broke.** Copying history one block at a time then waited for more syncs, and fell below its pace (seed 101 of the simulation). It now copies four at once.

**Left.** The block that is being heard is only in memory, and no fix is possible: a frame cannot be on a disk in the instant in which it comes, and
an antenna cannot resend. Writing each frame would only shorten the time, at 60 times the syncs. Nothing of it was acknowledged, and it has its `gap` event.
`the_block_that_is_being_heard_survives_all_listeners` is expected to fail.

**A second reader (a model) agrees.** Memory that outlives the process would save the block from a kill, but not from a power cut, and frames in the socket's buffer from neither. With no acknowledgement to the antenna, some frame is always heard and not yet durable.
