# A full disk can pass `--disk-size`

Known from the design. Still open.

**Cause.** A full disk takes the two minutes after the oldest checkpoint, so that the job can reach its next one and free the disk. Its reserve, a quarter of its size, may be smaller than that.

**Not taken.** Refusing those blocks at the size: a job whose checkpoint needs them would never free anything, and all later sky would be dropped. Freeing the newest drafts for them: those may be the only copies.

**Test.** `a_small_disk_keeps_to_its_size` in `crates/journal/src/sim/drills.rs` is expected to fail.
