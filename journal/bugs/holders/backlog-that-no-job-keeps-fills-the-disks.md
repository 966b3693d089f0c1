# An owner's backlog that no job kept filled the disks, and held a night up

Found by `antennas/full_index_never_frees_the_open_segment` on starved cores: six at once on four cores all failed.

- **How it showed:** With no job, the disks were "full of samples that jobs keep". The next night saved nothing.
- **Cause:** The logs show the owners at about a third of the sky's pace. A segment stayed if its span of blocks had an owner's next one. But an owner that is behind adds old records to every new segment, so all stayed.
  And the night's blocks came only after the backlog.
- **Fix:** Only the segments that have entries near an owner's next block stay, and if no job keeps them, only the two newest. Keeping all such ones failed: a hundred owners, each at its own distance, still held every segment.
  An owner passes over a backlog of more than 10 s that no job keeps, if a job waits behind it. That stretch is in doubt, and is sealed later.
- **Tests:** That script, and the drill `a_backlog_that_no_job_keeps_costs_a_later_job_nothing`.
- **On starved cores the script still fails, but only by its 45 s.** In three runs at once beside other load, the night finished after the antennas had stopped, with every frame. Calls between the holders ran out of time, so epochs kept changing. Why they do is not traced.
- **Left:** A job that keeps the backlog still loses samples once the disks are full: `a_night_that_stays_behind_loses_no_sample` is expected to fail.
- **Cost** (by reading, not timed): A backlog that no job keeps can be overwritten before it is released. One that was passed over is in doubt until it is sealed, so a later job that starts there waits.
