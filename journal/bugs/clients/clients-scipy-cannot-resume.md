# A stage with a frozen SciPy distribution could never be resumed

- **Found by:** An independent tester (a model).
- **How it showed:** The unchanged file was refused as another network.
- **Cause:** The distribution holds NumPy's global generator, which is another in each run.
- **Fix:** If that has not been seeded, a generator with seed 0 is packed in its place.
- **Test:** `tests/bugs/clients/stage_with_a_scipy_distribution_cannot_resume.py`.
- **Limits:** `from random import random` holds Python's global generator, of which nothing tells whether it was seeded. Such a stage resumes only if its script seeds it, as a deterministic stage must.
