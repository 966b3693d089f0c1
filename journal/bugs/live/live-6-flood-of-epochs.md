# A deaf listener flooded the log, and kept samples became unreadable

Found by an independent tester (a model). The holders were changed 130 times a second, and after 2,048 changes a job could no longer read what it kept.

**Cause.** A listener whose clock had stopped held every gap up, and each change chose it again. The log dropped its oldest epochs whoever kept them.

**Fix.** A listener with no running clock has no say in gaps, so no change is needed. An epoch that repeats the last waits 1 s. Epochs are forgotten only once no job keeps their blocks.

**Test.** `a_listener_that_has_been_deaf_for_hours_holds_no_gap_up` in `crates/journal/src/sim/drills.rs`; `epochs_with_kept_blocks_are_never_forgotten`; `tests/bugs/live/deaf_listener_floods_epochs_and_loses_kept_samples.py`.
