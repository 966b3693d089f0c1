# An expendable job made gaps in the night, or waited for ever

Found by a tester (a model), at 36bdd967.

- **How it showed:** Beside full disks of unequal size, the night lost 11 s that two disks had. And once a holder had died, a job whose samples were overwritten never failed.
- **Cause:** Owners gave samples up for any reader that waited. A job failed only if every former holder answered.
- **Fix:** An expendable job's reader names no block when it asks why it waits. It fails once the present holders are at work, and no machine that answers has the block.
- **Tests:** `antennas/expendable_job_turns_the_nights_samples_into_gaps`, `known/expendable_job_waits_for_ever_once_a_holder_has_died`.
- **Cost:** Such a job also fails if all disks that have its block are out of reach for 4 s, and others have replaced them. It can be submitted again.
