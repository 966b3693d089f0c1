# `stop` never returned for a loop that live input enters at two places

**Found by** an independent tester (a model). No release has it.

**How it showed.** A loop that never drains, with two gathers that each take live input, stayed `running` after `stop`.

**Cause.** Such a loop is followed twice. While its entry waited for the drain at its first place, each token that came round counted as live input at its second, and renewed the patience that both share.

**Fix.** A process's second place renews nothing until its first is passed.

**Test.** `tests/bugs/core/stop_waits_for_ever_for_a_loop_with_two_entries.py`.
