# An unfinished observation does not resume after an upgrade (open)

- **Found by:** A model that compared the changelog with the promise that a build resumes earlier jobs (K78).
- **How it showed:** It stays `paused`, and names the kinds. [`dawn`](operator-dawn-hangs-after-an-upgrade.md) still makes its products.
- **Cause:** Fixes of wrong answers changed the states and the output of several radio kinds.
- **Why it is open:** To go on, a build would need the old kinds, with their wrong answers, or would splice two kinds of result into one sink. Neither was built.
- **Test:** `tests/bugs/operator/observation_does_not_resume_after_an_upgrade.py`, which is expected to fail.
