# A job for tomorrow erases a stopped night's samples

Found by a tester (a model). 36bdd967 keeps them.

**How it showed.** A night with no end was cancelled, and the only other job was to start a day later. As the disks filled, the night's oldest later samples became zeros, second after second.
The `lost` events said that "a running job needed the room". The room went to new samples that only the stopped night claimed. So by day, all the rest of a failed night gives way to daylight.
A running job on other antennas, whose listeners are other workers with empty disks, does the same.

**Promise.** A stopped job's later samples give way only before a running job would lose one.

**Cause.** `review_halts` counts any claim that ends after the date, however late it begins. It also takes the leeway of all antennas, and not of those that running jobs read.

**Test.** `faults/job_for_tomorrow_erases_a_stopped_nights_samples`.
