# A night whose antennas never sent had no `stall` event

- **Found by:** A model that compared the manual with the promises.
- **How it showed:** The job stood still for good, and only its status said why.
- **Cause:** Such a night once [logged 25 stalls](../../decisions/verdict.md), and the remedy was to log none.
- **Fix:** Each run logs the first of them.
- **Test:** `tests/bugs/live/night_that_never_begins_logs_no_stall.py`.
- **Cost:** A night that is submitted early has one `stall`.
