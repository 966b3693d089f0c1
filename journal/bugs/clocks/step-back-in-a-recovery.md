# A step back was saved as its sender's recovery began or ended

Found by the random nights of `assembler/tests/late.rs`, and listed as K27: 42 to 96 frames, in 5 nights of 2,250.

**Causes.** As a recovery ended, one frame that contradicted a kept one was believed for having a delay that the route had once had. A sender that catches up passes them all.
As one began, stepped frames that had overtaken the right ones set the route's delay before they were taken back. The stepped clock then passed for one that was set right.

**Fix.** Such a frame needs a settled delay, like any that shows a clock set right. Frames that may yet be taken back set no delay (`Route::is_unsettled`).

**Test.** `a_step_back_is_not_saved_just_as_a_recovery_begins_or_ends`.

**Cost.** A route's delay is not followed while its sender lags by more than the lateness.
