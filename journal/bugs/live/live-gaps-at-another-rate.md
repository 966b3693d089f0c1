# A finished night's last gaps were read at a new map's rate

- **Found by:** An independent tester (a model), by reading; then shown with a script.
- **How it showed:** After `map` with another rate, the night's events differed from its zeros.
- **Cause:** Holders turn positions into blocks by the map's rate, and a finished job doesn't keep the map from changing.
- **Fix:** A change of rate first logs every job's gaps. Holders are not asked about a job of another rate, so what could not be logged then gets the alarm that its gaps are unknown.
  Refusing the map until then would have needed holders that may be gone for good.
- **Test:** `tests/bugs/live/new_rate_hides_a_finished_nights_last_gaps.py`.
