# A firewall, or an antenna that returned, lost heard frames

Found by a tester (a model), at 36bdd967.

- **How it showed:** Resets for 3 s cost the 0.2 s that only that listener had. An antenna that came back to a paused listener lost 0.5 s.
- **Cause:** Refused connections passed at once for an ended process, and a reported silence was carried on for a listener that could not report.
- **Fix:** [Only proof ends the wait](../../decisions/waiting-for-a-listener.md).
- **Tests:** `a_listener_behind_a_firewall_that_refuses_connections_is_waited_for`, `an_antenna_that_returns_to_a_paused_listener_first_loses_nothing`; `known/firewall_that_rejects_loses_heard_frames`, `known/antenna_that_returns_to_a_paused_listener_is_lost`.
- **Cost:** Beside a dead antenna, a kill holds the job up for 5 to 6 s, and a pause for as long as it lasts.
