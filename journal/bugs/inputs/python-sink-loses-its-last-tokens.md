# A Python sink that took several tokens at once lost the last few

- **Found by:** A tester (a model), as a lead.
- **How it showed:** A sink with `tokens=4` wrote 8 of 10 rows, and its job finished. `kahn reference` saved all 10.
- **Cause:** As in a stage, a firing that an input's end cut short was dropped unless the port had `may_end`.
- **Fix:** A sink always gets that shorter list.
- **Test:** `test_a_sink_that_takes_several_tokens_at_once_gets_the_last_few`.
- **Cost:** A sink that can take only whole lists now raises at such an end, and needs a mend.
