# `init --moved` refused a whole copy once a sink had been freed

- **Found by:** Two testers (models).
- **How it showed:** It exited 2, and advised to accept a loss, for an object that freeing had rightly deleted.
- **Cause:** Freeing needs no object for bytes that the log also has, while the check of a copy did.
- **Fix:** Both ask `SavedObject::needed`.
- **Test:** `a_copy_needs_no_object_that_freeing_has_deleted`; `operator/moved_store_is_refused_after_a_sink_is_freed`; `connectors/whole_copy_is_refused_after_a_free`.
- **Cost:** None.
