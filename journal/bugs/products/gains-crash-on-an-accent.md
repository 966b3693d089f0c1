# `kahn-products gains` crashed on a job's name with an accent

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** For the job `märz` it exited 1 with astropy's traceback.

**Cause:** The name went into a FITS card, which holds only ASCII.

**Fix:** The card has the name with escapes.

**Test:** `tests/bugs/guards/gains_crash_on_a_job_name_with_an_accent.py`.

**Cost:** None.
