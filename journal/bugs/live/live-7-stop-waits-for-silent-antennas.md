# `stop` hung when the antennas were off

Found by an independent tester (a model).

- **How it showed:** It said that the rest was a gap, and never returned: after a restart, for antennas that never sent, and before the night's start.
- **Cause:** For antennas it only set the streams' length. Nothing gave the missing bytes.
- **Fix:** The array's log records a cut for each such antenna, after which readers give zeros or the end, and the gap gets its event. Recording it in one step would be wrong: an antenna that came back just then could be read in one run and be zeros in its replay. So readers hold a lease of 2 s on their view of the log, and the cut is announced first and placed once the leases have run out.
- **Test:** `tests/bugs/live/stop_waits_for_gaps_that_nobody_fills.py`.
- **Cost:** Each worker that reads antennas reads the array's log every 2 s, and its sources pause while the log is out of reach. Such a stop takes 2 s longer.
