# Paused listeners dropped the larger of two multicast groups

Found by a tester (a model), at 36bdd967.

- **How it showed:** After a pause of 3 s, four antennas lost 2.4 s as too late.
- **Cause:** Each socket was read for the same number of bytes in turn, so the small group's time ran ahead.
- **Fix:** The socket that is furthest behind is read first.
- **Tests:** `antennas/paused_listeners_drop_the_larger_multicast_group`.
- **Cost:** None.
