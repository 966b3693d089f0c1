# A backlog that a fork's branches share blocked checkpoints

- **Found by:** A developer (a model), as the cost of [committing only what can be restored](core-6-unrestorable-checkpoint.md).
- **How it showed:** Five branches held the same 69 MiB on a worker of 256 MiB. No checkpoint was committed, so no input was freed and a mend was refused.
- **Cause:** A restore made a copy of each token for each queue.
- **Fix:** A run that starts overdrawn keeps equal long tokens once, by comparing their bytes. If nothing else fits, the leader counts tokens with the same index in a fork's outputs once, and lets
  the worker overdraw by the rest, as the run itself had. The stored format is unchanged.
- **Tests:** `tests/bugs/core/shared_backlog_is_restored.py`, in which 324 MiB are restored into 108, and `a_checkpoint_whose_queues_share_their_tokens_is_restored`.
  The script first wanted 343.75 MiB to be read, which is all five backlogs whole and more than the checkpoint has, and then only 256. It now wants the 315 MiB that it waits for in the store.
- **Cost:** The store still takes a copy for each branch. An overdrawn restore sums each long token once more.

## Behind other stages

- **Cause:** Behind other stages, or with mixed sizes, the leader could not tell which tokens are equal.
- **Fix:** As a worker saves a long token that another queue also holds, it gives it a number by its hash. The manifest has each piece's runs of numbers, and a plan counts each number once for each worker.
  Equal bytes are just what a restore keeps once, so the count is never too low. A manifest with such runs has version 2, and any other is as before.
- **Tests:** `core/passed_on_backlog_blocks_checkpoints`, and `core/passed_on_backlog_is_restored`, which also kills the worker.
- **Cost:** The worker's main thread hashes each shared token that it saves, and keeps about 60 bytes for it while a checkpoint has it.
- **Left:** A backlog of mixed sizes that fits only by an overdraft is still in no checkpoint: `core/overdrawn_backlog_blocks_checkpoints` is expected to fail.
  `core/standing_spill_blocks_checkpoints` now uses that one to see `status` name the cause. A restore that puts any backlog on a disk shares nothing. Floors have no numbers, so behind other stages a restore falls back to the checkpoint.
