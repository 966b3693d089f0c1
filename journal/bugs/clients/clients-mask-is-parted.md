# A masked array and its slice had two masks after a recovery

- **Found by:** A model, while it fixed the saving of tables.
- **How it showed:** After a restore, masking a value of the whole array left it unmasked in the slice, with no error.
- **Cause:** A masked array's own pickle holds its mask as bytes, so the pass that looks for shared memory never saw the mask.
- **Fix:** That pass notes the mask too, and an array whose mask is shared is saved as a view with its attributes.
- **Test:** `test_a_masked_array_goes_on_sharing_its_mask`, which failed before.
