# `stop` never returned for a loop whose two entries pass their live input over

**Found by** an independent tester (a model).

**How it showed.** Two merges fed a loop that never drains, and never took their live tokens. The job stayed `running` after `stop`.

**Cause.** The first entry passed its first place only by being given up on. At its second place, the tokens that came round took that back, so the second entry never got its marks. The fix for a loop with two entries had missed this.

**Fix.** A second place renews the patience only once the first has been read through.

**Test.** `core/stop_waits_for_ever_for_a_loop_whose_first_entry_is_passed_over`.
