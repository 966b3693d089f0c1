# A `lost` event covered samples that were not lost

Found by a developer (a model), in the run that [a decision](../../decisions/lost-and-gap-events.md) records.

- **How it showed:** The event ran to 24.20 s, and the zeros to 22.84 s.
- **Cause:** All of a stretch in doubt was called lost. But that reaches a moment past the new holders' start, and they have heard that.
- **Fix:** Blocks of which a present holder has a whole draft are left out.
- **Test:** The drill `what_new_disks_have_heard_is_not_called_lost`, which wants the event and the zeros to be equal.
- **Left:** An outage within such a stretch counts as lost. Disks that were destroyed at its start and disks that recorded until its end leave the same evidence. A block that was heard in part counts whole.
- **Cost** (by reading, not timed): The present holders are asked for their drafts before the event is logged.
