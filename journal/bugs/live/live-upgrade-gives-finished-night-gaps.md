# An upgrade gave a finished night gap events

- **Found by:** An independent tester (a model).
- **How it showed:** A job of 2 s with no stated length got gaps at 17.5 to 20.9 s, which was the upgrade's outage.
- **Cause:** df82f81 logged no more gaps once such a job needed no samples. This build goes on until it has given the streams an end, at the present.
- **Fix:** This build releases a job with a record of its own. One that the old record released gets its end, and no more gaps.
- **Test:** `tests/bugs/live/upgrade_gives_a_finished_night_new_gaps.py`.
- **What failed:** The log forgets how far a finished job had read. Its date of finishing would lose true gaps if the antennas' clocks were ahead.
