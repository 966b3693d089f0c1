# `observe` did not know df82f81's night if its array file had no `ut1_offset`

- **Found by:** An independent tester (a model), given [the fix for upgraded nights](../science/science-observe-does-not-know-an-upgraded-night.md) to break.
- **How it showed:** Resuming such a night gave "process `instrument` has changed; add --mend", and `--mend` gave "it has ended, so it cannot be changed".
- **Cause:** Later releases add `ut1_error` to it. That was left out of the comparison only as a parameter of its own, but it lies within `site`.
- **Fix:** It is taken out of `site`, for resuming, mending and the reference alike.
- **Test:** `tests/bugs/operator/night_with_no_ut1_offset_cannot_be_resumed_after_an_upgrade.py`.
