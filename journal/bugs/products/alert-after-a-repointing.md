# An alert gave the old direction for a pulse that was seen only after a repointing

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** Two alerts that were calibrated and not doubtful gave a direction 22° from the source.

**Cause:** An alert has the pointing at the pulse's time in the top channel, but the sweep takes up to 1.8 s.

**Fix:** An alert is `doubtful` if its beam was moved between the pulse's start in the top channel and its end in the lowest. A move is also a step in the beam's level, which is that key's other meaning. The alert still has one direction; the job's `changes` have the other.

**Test:** `tests/bugs/products/alert_gives_the_old_direction_after_a_repointing.py`.

**Cost:** None.
