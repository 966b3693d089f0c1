# Counters of live input fell while holders were down

- **Found by:** An independent tester (a model), by reading; then shown with a script.
- **How it showed:** `kahn_job_gap_bytes_total` fell from 118,000 to 102,000, which Prometheus reads as 102,000 new bytes of gaps.
- **Cause:** The metrics took a position that was unknown, and only a lower bound, for the true one.
- **Fix:** They are left out until it is known. Keeping the highest value would not outlast a restart of `watch`.
- **Test:** `tests/bugs/live/counters_step_back_while_holders_are_down.py`.
