# A mend that removed a stage with a backlog repeated tokens

Found by an independent tester (a model).

- **How it showed:** After a stage with a few MiB of output waiting was removed or renamed, the sink got `621 622 601 602`, with exit 0.
- **Cause:** The removed stage gave an older snapshot, so its backlog was not in the checkpoint. The only check looked for stored tokens, and not at positions.
- **Fix:** One rule for every old channel, in `mend/streams.rs`: if its tokens would not reach the same surviving inputs as before, its reader must stand just where its writer does. Such writers give no older snapshot at the stand. The rule also covers tokens between two removed stages and stages that change places, which nobody had reported.
- **Test:** `crates/client/src/mending/tests.rs`; `tests/bugs/changes/mend_that_removes_a_stage_repeats_tokens.py`.
- **Cost:** Such a mend is refused while tokens wait there.
