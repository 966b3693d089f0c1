# A restore of etcd leaves a submitted night without its antennas

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A night was submitted ahead of its start, with exit 0. etcd was lost, and restored from an older snapshot. `init --restored` said that "commands since etcd's snapshot still hold".
  The job was listed and became `running`, but never read an antenna, although the workers heard every frame. Its stall said only that the source "has sent no whole token".
- **Promise:** "The copy has all that a command or `feed --acks` has acknowledged" (docs/backups.md). "A job keeps samples from its last checkpoint to its end" (docs/live.md).
- **Cause:** `Switches::start` (crates/kahn/src/commands/run.rs) submits the job, which copies the logs, and only then calls `Sources::bind` and `set_expendable`. Nothing confirms those.
  A job that waits frees nothing, so no copy follows for as long as it waits. The restored job has no binding, and so keeps no samples: they are overwritten unless somebody submits it again in time.
  A network with no `start` would then be bound to a later one, and a lost `--expendable` lets a side job fill the disks (both read only).
- **Fix:** [The same rule](../tools/restore-moves-the-position-that-set-has-printed.md) as for `set`. A `submit` that is killed before it binds has acknowledged nothing, and must be run again.
- **Test:** `tests/bugs/upkeep/restore_leaves_a_submitted_night_without_its_antennas.py`.
- **Cost** (by reading, not timed): With etcd, one more read of the logs and one small put for each `submit`, which does not exit 0 until the store has taken that.
