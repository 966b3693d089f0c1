# A full disk can pass `--disk-size`

Known from the design. Still open.

**Cause.** A full disk takes the two minutes after the oldest checkpoint, so that the job can reach its next one and free the disk. Its reserve, a quarter of its size, may be smaller than that.

**Tried.** Refusing those blocks at the size. The test then passes, but the job is stuck for good in 16 of the simulation's first 20 seeds with small disks, and all later sky is dropped.

**Why no rule gives both.** A job frees nothing until it has read as far beyond its checkpoint as that lags, and it reads only what is on three disks. If that stretch does not fit in a disk's free room, the disk must pass its size,
or the night stands, or the disk deletes later drafts, which may be the only copies. A holder cannot know the lag, so it cannot keep the right room free either. Of the three, only the first loses no samples.

**Test.** `a_small_disk_keeps_to_its_size` in `crates/journal/src/sim/drills.rs` is expected to fail.

**A second reader (a model) agrees,** and made no new attempt. The test's job never moves its checkpoint, and a holder cannot tell it from one that will after the next block. So whatever passes the test stops the other for good.
Reserving the whole two minutes would keep the size, but a disk that is smaller than that could then hold nothing, and a larger one would drop new samples sooner.
