# Three empty disks gave zeros with no event

Found by an independent tester (a model). A job that was behind finished with all its released frames as zeros, and `gap_bytes` 0.

**Cause.** Three empty listings were taken for the epoch's end. Only a checkpoint's position guarded against that.

**Fix.** A disk with another id has no say, and the position up to which gaps are logged now also proves a release. The job waits and names the second. `kahn give-up` makes the stretch a gap, with an event for each job that keeps it.

**Test.** `three_empty_disks_make_the_job_wait_until_they_are_given_up` in `crates/journal/src/sim/drills.rs`; `samples_whose_disks_are_all_lost_are_waited_for_until_they_are_given_up` in the commands' tests.
