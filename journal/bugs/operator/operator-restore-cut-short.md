# `init --restored` that was cut short hid the restore

- **Found by:** An independent tester (a model), by reading; then shown with a test.
- **How it showed:** With the log in the directory, an older log was then accepted without the record that keeps run numbers from being used again.
- **Cause:** The marks were forgotten before that record was appended.
- **Fix:** It is appended first, through a handle that disregards them.
- **Test:** `a_restore_that_ends_before_its_record_leaves_the_log_refused`.
- **Cost:** None.
