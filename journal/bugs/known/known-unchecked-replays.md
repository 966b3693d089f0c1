# Replays that were not compared with the first run

Found by earlier testers (models): K17, K18 and K21. Each needs a stage that breaks the manual's rules.

- **From older snapshots.** A backlog was left out of a checkpoint and written again, so two branches of a fork got different tokens from a stage that was not deterministic, with exit 0.
  Readers had passed those tokens before they could know to sum them. Now a user's kind, a Python stage and a command are never rewound, nor is what follows them.
  The test is `tests/bugs/changes/backlog_is_written_again_unchecked.py`. The cost is that their backlogs are saved in checkpoints. Summing every token of such a channel would have kept that off, but was not built.
- **What an outside sink read last.** See `journal/bugs/known/known-own-sink-not-fenced.md`.
- **Into a reader that has ended.** An ended reader keeps no position and no checksum, and a sink's ending was logged apart from any checkpoint. So one branch of a fork could keep the first run's tokens, and another get the second's.
  That takes a fork at or after a user's code, so only what follows one is guarded (`leader/job/branches.rs`). A sink's ending waits for a checkpoint that was ordered after it, and until then the sink is replayed like any other.
  A checkpoint is given up if such a reader ends beyond its marker, or while its writer is still behind it from an earlier run; and its queue stays open until that replay is checked.
  The test is `tests/bugs/changes/replay_into_an_ended_sink_is_unchecked.py`. The rules for stages have no test that fails without them; the simulator only shows that jobs still end rightly.
  The cost is that such a sink's end is seen a checkpoint later, or only at the job's end beside a backlog that no checkpoint can hold. Replaying ended sinks would have avoided that, but one that writes outside the store would be started on its complete output.
  A later reader (a model) looked for a guarded sink that never shows `ended`. In 18 runs, with the leader, another worker or all killed at its end, a pause, or a cancel, each showed it within 5 s. Workers keep endings for a new leader, so only a job that takes no checkpoint waits.
- **A field outside `State`** that no trial reaches is open: `tests/bugs/operator/own_stage_loses_a_late_field_at_a_kill.py`. No check can close that. Take two kinds that both add each token to a skipped field, of which one writes it out at token N and the other never does.
  Until N they read, write, save and change their memory alike, so whatever refuses the first before a recovery refuses the second, which is a legal cache. After a recovery the field is gone, and nothing is left to compare with.
  Saving the field is no way out, since it may be a file or a pointer. Running a restored twin beside each process would show the mistake at N only if no failure came first, and would double all work.
  A second reader (a model) agrees. It tried three more ways on paper. Replaying every recovery from the job's beginning is right for both kinds, but live input has been freed by then.
  Comparing the struct's memory with a new instance's shows that a field has changed, as a legal cache's does. Building the instance afresh at every checkpoint makes runs agree, but on the wrong sum.
  The two kinds differ only in code that has not run yet, so the choice is between refusing caches, which the manual allows, and this.
- **Changed code under `--accept-new-build` or `trust_all`** is what the user has vouched for. Nothing short of replaying from the start could check that, so it stays.
