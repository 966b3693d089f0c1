# Gains were taken after a cable's delay had changed

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** A night took a scan's gains though one `delay_ns` differed by 300.

**Cause:** The file did not record the delays.

**Fix:** Its table of antennas has `DELAYNS`, and a night is refused if an input that has gains differs.

**Test:** `files/gains_are_taken_after_a_delay_has_changed`.

**Cost:** A file of an earlier release, or one that pyuvdata has written anew, has no such column and is not checked.
