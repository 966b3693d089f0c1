# The phase between X and Y stepped when an antenna had no given gain

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** At the third integration the other antennas' XY phase stepped by 9°, in data whose bounds were 1.4°.

**Cause:** Each polarisation's first fits were turned to make their own sum real, in which the lacking antenna has any phase.

**Fix:** [The solver starts from the given gains](given-gains-replaced-by-worse.md), so the first fits are turned to match those.

**Test:** `tests/bugs/products/xy_phase_jumps_when_an_antenna_has_no_given_gain.py`: constant to 0.6°.

**Cost:** None.
