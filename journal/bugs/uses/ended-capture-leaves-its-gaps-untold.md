# A capture that is ended leaves its last gaps with no event

**Found by** a tester (a model).

**How it showed.** A lone capture of a lossy antenna was ended with Ctrl-C, and then its job with `kahn stop`. The finished job had 14,000 bytes of gaps, and its events counted 8,000. If the job is stopped first, they count all.

**Promise.** "`gap` events count every missing byte once" (`docs/live.md`).

**Cause.** Read. `with_gap_events` (`crates/kahn/src/journal_events.rs`) rests for up to 120 s between events, and reports the remainder only when the capture returns. A signal ends it at once.
Only another capture of those sources would tell the rest. `stop` calls `report_gaps` only for sources that fall short in lockstep.

**Fix.** `stop` reports what the events lack of every source in the store, once it has ended their streams. That covers a capture that was killed too.

**Left.** Until the job is stopped, or another capture runs, only `status` counts those gaps.

**Test.** `uses/ended_capture_leaves_its_gaps_untold`.
