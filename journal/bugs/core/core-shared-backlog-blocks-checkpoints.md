# A backlog that a fork's branches share blocked checkpoints (partly fixed)

- **Found by:** A developer (a model), as the cost of [committing only what can be restored](core-6-unrestorable-checkpoint.md).
- **How it showed:** Five branches held the same 69 MiB on a worker of 256 MiB. No checkpoint was committed, so no input was freed and a mend was refused.
- **Cause:** A restore made a copy of each token for each queue.
- **Fix:** A run that starts overdrawn keeps equal long tokens once, by comparing their bytes. If nothing else fits, the leader counts tokens with the same index in a fork's outputs once, and lets
  the worker overdraw by the rest, as the run itself had. The stored format is unchanged.
- **Tests:** `tests/bugs/core/shared_backlog_is_restored.py`, in which 324 MiB are restored into 108, and `a_checkpoint_whose_queues_share_their_tokens_is_restored`.
  The script first wanted 343.75 MiB to be read, which is all five backlogs whole and more than the checkpoint has, and then only 256. It now wants the 315 MiB that it waits for in the store.
- **Cost:** The store still takes a copy for each branch. An overdrawn restore sums each long token once more.
- **Left:** Behind other stages, or with mixed sizes, the leader cannot tell which tokens are equal. The worker would have to measure that as it saves them.
  `tests/bugs/core/passed_on_backlog_blocks_checkpoints.py` is expected to fail.
