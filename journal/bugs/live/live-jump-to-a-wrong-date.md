# An antenna that jumped to a wrong date was believed against all others

- **Found by:** An independent tester (a model).
- **How it showed:** With the workers' date 1 s fast, one of four antennas jumped 1 s ahead. It was saved out of place, and refused when it came back. This came with the fix of [antennas that catch up](live-antenna-shut-out.md), and was never released.
- **Cause:** A leap that ended at the date was admitted, whatever other antennas said.
- **Fix:** It must also end within 0.9 s of another antenna, if any is heard.
- **Test:** `tests/bugs/holders/clock_that_jumps_to_a_wrong_date_is_saved.py`.
- **Cost:** If all antennas are a second behind a right date and only one is set right, that one is a gap until most follow.
- **Left:** A jump of under 0.9 s to a date that is wrong by as much looks like a quicker route, and is believed.
