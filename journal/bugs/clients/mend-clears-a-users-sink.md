# A mend had a user's sink clear its output, or write over it

- **Found by:** Two testers (models).
- **How it showed:** A mend renamed the SQLite example's sink, and the job finished with 10 of 1,010 rows. With `--afresh`, which kahn had advised, a sink went back to position 0 but was told
  that it was restored, and dropped all new rows.
- **Cause:** A new process starts `Fresh`, and one that starts afresh kept the old one's `is_first`. Only sinks that declare a file were checked.
- **Fix:** `check_destinations` refuses both, for every user's sink, until `--clear` names it. It then gets its first state and `Fresh` together. No refusal advises `--afresh` for such a sink. See [the decision](../../decisions/sinks-need-the-users-word.md).
- **Tests:** `test_a_mend_clears_a_destination_only_on_the_users_word`; in `tests/bugs`, `reports/mend_that_renames_an_own_sink_clears_its_output`, `reports/afresh_mend_has_an_own_sink_write_over_its_rows` and `connectors/sink_started_afresh_is_told_it_is_restored`.
- **Cost:** Adding a user's sink beside another needs `--clear`.
