# Alerts and tables disagreed on `calibrated`

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** An alert said `true` for a pulse from 37° off a beam of stale gains, where the table had 0. For a bright pulse in a sound beam the table had 0, and the alert `true`.

**Cause:** Alerts went by the forecast errors. Tables went by the weights of the top channel's integration, which a bright pulse takes itself.

**Fix:** One function, `marks.was_calibrated`, serves both. [The decision](../../decisions/alerts.md#calibrated) has the rule.

**Test:** `products/alert_calls_an_uncalibrated_beam_calibrated`, `leads/bright_pulse_is_called_uncalibrated_at_dawn`, `test_marks.py`.

**Cost:** An alert that comes before its integration is saved has `null`. Its new key `solved` has the forecast.
