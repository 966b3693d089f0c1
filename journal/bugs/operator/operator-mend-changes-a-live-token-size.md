# A mend to another token size of a user's live source skipped input

Found by an independent tester (a model).

- **How it showed:** 1,000 acknowledged records were skipped and freed.
- **Cause:** Only the parameters and the kind were compared, but the size was in the code.
- **Fix:** The declared role is compared too.
- **Test:** `tests/bugs/operator/mend_changes_size_of_own_live_source.py`.
