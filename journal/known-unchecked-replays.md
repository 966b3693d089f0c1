# Replays that were not compared with the first run

Found by earlier testers (models): K17, K18 and K21. Each needs a stage that breaks the manual's rules.

- **From older snapshots.** A backlog was left out of a checkpoint and written again, so two branches of a fork got different tokens from a stage that was not deterministic, with exit 0.
  Readers had passed those tokens before they could know to sum them. Now a user's kind, a Python stage and a command are never rewound, nor is what follows them.
  The test is `tests/bugs/changes/backlog_is_written_again_unchecked.py`. The cost is that their backlogs are saved in checkpoints. Summing every token of such a channel would have kept that off, but was not built.
- **What an outside sink read last.** See `known-own-sink-not-fenced.md`.
- **Into a reader that has ended.** Open: `tests/bugs/changes/replay_into_an_ended_sink_is_unchecked.py`. An ended reader keeps no position and no checksum, and a sink's ending is logged apart from any checkpoint.
  Logging the ending only after a later checkpoint would cover sinks but not stages, and would never come beside a backlog on disk. It was weighed, and not built.
- **A field outside `State`** that no trial reaches cannot be told from a cache by looking at it (`users-mistakes.md`). It is open, with the Python case as its test.
- **Changed code under `--accept-new-build` or `trust_all`** is what the user has vouched for. Nothing short of replaying from the start could check that, so it stays.
