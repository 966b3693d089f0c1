# After an upgrade, a mended Python stage made one more read by its old code

- **Found by:** An independent tester (a model).
- **How it showed:** A token of the abandoned input was taken after the seam, with exit 0.
- **Cause:** A state of df82f81 does not say what code saved it, and was taken for unmended.
- **Fix:** `reads` is asked again for such a state too. If that changes the state, the call is undone, as after any mend.
- **The same place had another fault:** That change was looked for only in lists, dicts, arrays and the stage's own objects. So after a mend, a `reads` that turned a deque or drew a number took a second turn,
  and this fix would have spread that to plain upgrades. The saved bytes are now compared.
- **Test:** `tests/bugs/operator/upgraded_stage_reads_as_before_its_mend.py`, and two tests in `python/tests/test_first_format.py`.
- **Cost:** Such a restore saves the state twice.
