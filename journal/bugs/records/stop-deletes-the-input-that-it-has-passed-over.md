# `stop` deletes the input that it has passed over

- **Found by:** A tester (a model), while varying the joins of a stopped job.
- **How it showed:** Live input passed an `add`, and waited before a `zip` whose trigger was rare. `stop` logged that this input was passed over, and exited 0. No sink had any of its 8,000 acknowledged bytes, and `export --input` gave none. Without the `add`, all are kept.
- **Promise:** "Live input that is not known to be used is kept until `rm`", and a stop "takes back no saved output and no acknowledged input" (docs/promises.md).
- **Cause:** Input counts as used once the source's own reader has taken it: see `newly_taken` (crates/core/src/leader/job/frontier.rs), and `follow_checkpoint` and `finish` (cleanup.rs). What waits in any later queue is then only in the checkpoint. The join's end drops it, and the job's end deletes the checkpoint. The loss is as large as those queues have grown.
- **Suggested fix:** Free nothing more of a source once a stop has given up a join behind it, and keep the last checkpoint's queued tokens for `export --input`. Or let `stop` exit 1, as in lockstep, until the user gives that input up.
- **Test:** `tests/bugs/records/stop_deletes_the_input_that_it_has_passed_over.py`.

Open. Three fixes were weighed, and none was built:

- Freeing nothing once a join is given up comes too late. The input was freed at an earlier checkpoint.
- Freeing only what has passed every such join would let a standing backlog fill the disks.
- Giving a join up only on the user's word is the sound one. It needs that word in the log, and changes what `stop` does for every filtered generator and every loop that never drains.
