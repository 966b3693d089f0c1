# After a mend past `initial` tokens, a finished job freed unread input

- **Found by:** An independent tester (a model).
- **How it showed:** A stage was put between a live source and its channel with 200 `initial` tokens. The job used 150 tokens and freed 350.
- **Cause:** The channel's indexes still counted those 200, but the leader subtracted what the present graph declares. A checkpoint's freeing had the same sum.
- **Fix:** A mend logs the index at which each live source's stream began, and both sums use that.
- **Test:** `leads/mend_past_initial_tokens_frees_unread_input`.
- **Left:** An earlier release's mend has logged no such index. That job's end frees only streams that were read in full, and its checkpoints go by the present graph, as they did.
