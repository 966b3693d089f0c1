# A restore dropped the mask of astropy's `Masked` array

- **Found by:** A model, while comparing restored tables with their originals. It was shown on a Python instance, and not on workers.
- **How it showed:** A masked value came back as an ordinary one, with no error. An array, or a table with a masked `Time`, raised at its next use.
- **Cause:** Unless it has a unit, it is pickled as any NumPy array, which leaves out a subclass's attributes. Only those that shared memory were saved whole.
- **Fix:** [The rule for subclasses of array](../callers/restore-changes-how-a-masked-array-is-averaged.md).
- **Test:** `test_astropys_masked_array_has_its_mask_after_a_restore`.
- **Cost:** The mask's bytes. A state that an earlier release has saved still lacks it.
