# `stop` filled a fed source with zeros, and logged no `gap` event

- **Found by:** An independent tester (a model).
- **How it showed:** Only its standard error and `gap_bytes` told of the fill.
- **Cause:** Only a running capture reported the gaps of a journal in the store.
- **Fix:** `stop` reports them in the same way.
- **Test:** `tests/bugs/live/stop_fills_a_fed_source_with_no_gap_event.py`.
- **Cost, and what is left:** A `stop` that is killed between the fill and the event leaves it untold.
