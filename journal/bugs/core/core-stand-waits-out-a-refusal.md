# A failed job stood paused for 30 s after a refused checkpoint

**Found by:** the simulator, in seed 9010585.

**Cause:** A run that replays for its last checkpoint is frozen, and needs one that begins after that. The one under way was refused,
since the disk that would restore its backlog was failing. After a refusal the next waits 30 s, unless the backlog falls or someone urges it anew.
A frozen backlog cannot fall, and the urge was older than the refusal. A pause for a mend uses the same code.

**Fix:** A frozen run takes no notice of a refusal. That costs one more try at most, since a refusal of that one ends the stand.

**Not built:** comparing the urge with the start of the refused checkpoint. An urge for a move can be older still.

**Test:** The drill `the_checkpoint_before_a_failure_goes_on_after_a_fault_of_the_spill_disk`. Without the fix 29 of 60 seeds fail, and with it none of 100.

**What failed:** Drills with the backlog behind a loop. Their checkpoint is always under way, but began while the backlog was small, and is not refused.
`BadDisk` shows only at the next write, which a frozen run never makes, so the drill has `FullDisk`.

**Also found:** [A restore that a disk refused was tried again at once](../recovery/recovery-refused-restore-is-tried-at-once.md).
