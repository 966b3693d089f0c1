# A mend that removed a stage from a cancelled job repeated tokens

Found by an independent tester (a model).

- **How it showed:** The next stage got up to 3,195 tokens twice, with no backlog.
- **Cause:** At an ordinary checkpoint a reader may be ahead of its writer. That was checked only for writers that stay.
- **Fix:** The rule of `journal/bugs/changes/changes-1-removed-stage-repeats-tokens.md`.
- **Test:** `a_stage_goes_only_if_its_readers_are_just_where_it_is` in `crates/client/src/mending/tests.rs`; `tests/bugs/leads/mend_of_a_cancelled_job_repeats_tokens.py`.
