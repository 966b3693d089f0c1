# `rm` leaves a small sink's output in the log

- **Found by:** A review of the known limits (K50), and then a tester (a model) with a script.
- **Cause:** Records keep [the shortest segments](../../decisions/small-sinks-in-the-log.md), and stay until a leader compacts the log, within 256 records.
- **Weighed, and not built:** Having `rm` compact. A leader whose reply to an append was lost takes a trimmed index for another's, and appends the same changes again. Today only a new leader can have trimmed it.
  So the leader must first learn to tell its own record from a snapshot. etcd's file and the store's copy of the log would keep the bytes for longer in any case.
- **Test:** `operator/rm_leaves_a_small_sinks_output_in_the_log`, expected to fail.
