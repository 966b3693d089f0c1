# A mend just after an upgrade rewrote what an ended branch had used

**Found by** a tester (a model) who was asked to break the check for ended readers.

**How it showed.** A job was cancelled under df82f81 after one branch of a fork had ended, and mended after the upgrade. 158 of 400 tokens had two values, with exit 0.

**Cause.** Earlier checkpoints don't say how far an ended reader had read, and that passed for not at all.

**Fix.** Such a job must be resumed before it is mended, as in the earlier releases.

**Test.** `core/mend_after_an_upgrade_rewrites_what_an_ended_branch_has_used`.

**What failed.** Taking 0 for unknown. A reader may end before its first token, and the simulator's mends were then refused.

**Open.** A mend of such a job that has failed, or has only just been resumed, can still come before the stage has caught up. Nothing stored says when that is, and a refusal would be for good.
Three scripts failed to show that: a mend just after the old worker was killed, and one of a resumed job before any worker, or before its second, was up. Each gave equal branches.
