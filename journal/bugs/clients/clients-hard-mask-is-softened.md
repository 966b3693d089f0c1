# A restore softened a hard mask, and parted a dict from its views

- **Found by:** An independent tester (a model).
- **How it showed:** After a kill, flagged channels came back, with exit 0.
- **Cause:** NumPy's pickle leaves `hardmask` out, and cloudpickle copies `d.values()`.
- **Fix:** The mask is hardened again, and a view is saved as its dict.
- **Test:** `tests/bugs/clients/restore_softens_a_hard_mask.py`, and `test_a_restored_view_of_a_dict_follows_it`.
