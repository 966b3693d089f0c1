# A capture that is ended leaves its last gaps with no event

**Found by** a tester (a model).

**How it showed.** A lone capture of a lossy antenna was ended with Ctrl-C, and then its job with `kahn stop`. The finished job had 14,000 bytes of gaps, and its events counted 8,000. If the job is stopped first, they count all.

**Promise.** "`gap` events count every missing byte once" (`docs/live.md`).

**Cause.** Read. `with_gap_events` (`crates/kahn/src/journal_events.rs`) rests for up to 120 s between events, and reports the remainder only when the capture returns. A signal ends it at once.
Only another capture of those sources would tell the rest. `stop` calls `report_gaps` only for sources that fall short in lockstep.

**Suggested fix.** Have the leader, or at least `stop`, report what `gaps_told` lacks of every captured source before the job ends. That also covers a kill.

**Test.** `uses/ended_capture_leaves_its_gaps_untold`, expected to fail.
