# A mend gave a fork's branches different values for the same tokens

**Found by** an independent tester (a model).

**How it showed.** A stage fed a fork, of which one branch had ended. After `cancel` and a mend of the stage, 195 of 400 tokens had the old value in that branch and the new one in the other, with exit 0.

**Cause.** A checkpoint may have a writer behind its reader, and a mend checks for that. But an ended reader's position is `u64::MAX`, which passed for not ahead.

**Fix.** A snapshot keeps how far each closed input had read, and the mend is refused while the writer is behind that. Checkpoints of earlier releases lack the figure.

**Test.** `core/mend_rewrites_tokens_that_an_ended_branch_has_used`.

**Open.** The mend should wait and not be refused: `core/mend_is_refused_behind_an_ended_branch` is expected to fail. For that, the writer would have to learn the figure from another worker, and count it as left to replay. That was not tried, since it would also delay each `set` and `stop`.
