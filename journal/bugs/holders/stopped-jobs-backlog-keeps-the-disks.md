# A stopped job's backlog cost a night its samples

Found by a developer (a model), by reading.

- **How it showed:** A job was cancelled with most of each disk unread. A night beside it had gaps, and was all zeros if that backlog had filled the disks.
- **Cause:** What a job had heard when it stopped is never given up, and could only be on the disks.
- **Fix:** [It moves to the store](../../decisions/stopped-jobs.md) once a running job needs the room (`ingest/src/array/backlog.rs`).
- **Test:** `antennas/stopped_jobs_backlog_costs_a_night_its_samples`. It replaces a drill, since the simulator has no store.
- **Cost:** The store holds up to a disk's worth of each antenna, until the job has read all of it or is removed. That is a put for each block.
- **Left:** One worker copies it, eight blocks at a time. That was not measured, and cannot keep up with hundreds of antennas.
