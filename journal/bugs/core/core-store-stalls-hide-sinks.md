# Stalls of the store used up the events of sinks

**Found by:** the simulator, once a fault of the store no longer excused a silent stall.

**How it showed:** A sink had no `stall` event of its own, though fewer than 24 sinks had had one.

**Cause:** Each stall that names no sink, as a worker's wait for the store may, counted as one of the 24.

**Fix:** Those are counted apart.

**Test:** `stalls_that_name_no_sink_leave_sinks_their_own_events`.
