# A resumed job costs a timely night its samples

**Found by** a tester (a model).

**How it showed.** A job that runs at up to twice real time was cancelled, and its later samples gave way to a night. It was resumed after 36 s, on disks that held 18 s.
The night was on time throughout, and became zeros 15 s later. If the job was not resumed, the night was whole.

**Promise.** `docs/nights.md` says how to resume a cancelled night beside another, and names only the resumed one's loss. It is close to the known issue of a night that stays behind, but this job catches up, and the samples are another's.

**Cause.** Read. A running job claims every later sample, and gets no more holes. It must first work through the zeros of its holes, which frees nothing.
Disks of any size have only 45 to 75 s of room left by then, while the holes may span hours.

**Fix.** A halt that has made holes lasts until the job reads beyond the last of them. Until then it gives way as before, ahead of where it reads.

**Cost.** A resumed job that is no faster than the sky reads zeros for as long as another job needs the room.

**Test.** `ledgers/resumed_job_costs_a_timely_night_its_samples`.
