# A feeder's copy of the log is deleted in the midst of its put

- **Found by:** A model, as `operator/feeders_take_each_others_marks_for_a_lost_mount` failed once on a crowded machine.
- **How it showed:** One of eight feeders warned that a healthy directory store was "not where it was", and named an addition to the log's copy. Nothing was lost.
- **Cause:** By reading: another feeder had made a whole copy, and deleted that addition before its writer had looked for it.
- **Fix:** In a directory such a put is made again, twice at most. A bucket's put does not look for its key.
- **Test:** That script, which meets the race only by chance.
