# A mend moved a stage past a backlog that was not next to it

Found by an independent tester (a model).

- **How it showed:** 400 tokens passed the stage twice, or never, with exit 0.
- **Cause:** My check of streams looked only as far as the first process that stays.
- **Fix:** For each input that is fed from elsewhere, every channel that is upstream of it in only one of the networks must be empty. So must those between two processes that change order, which matters on a loop.
- **Test:** `stages_change_places_only_with_no_tokens_between_them` in `crates/client/src/mending/tests.rs`.
