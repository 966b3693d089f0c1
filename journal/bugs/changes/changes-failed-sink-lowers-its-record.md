# After a sink had failed twice, a `set` or a mend fell before rows that it had written

Found by a tester (a model).

- **How it showed:** A sink's server was down after 300 rows. A `set` then landed at token 134. The job finished, and the server lacked 83 of its rows and had 83 others.
- **Cause:** The run that stops a failed sink in time failed at once too, so the next stopped it at its checkpoint. That run then handed back the sink's whole permit, and with it the log's only record of those rows.
  A `set` that came during that run ignored the permit as well.
- **Fix:** A sink hands a permit back only once it is past all that earlier runs may have read. A `set` waits for the whole of it. A mend of a sink that cannot get that far keeps the record, and is refused
  only if it would change one of those tokens. Tokens that are already written stay as they are, so the run before a failure waits up to 3 s for them.
- **Tests:** `tests/bugs/connectors/set_lands_before_rows_that_a_failed_sink_wrote.py`, also with `--mend`, and `no_change_lands_before_what_a_sink_that_fails_twice_has_written` in the simulator.
- **What lost:** Handing back as far as the first failure. The failing firing may have written its row, a `sync` fails after its rows, and a run before a kill may have gone further.
  Refusing every mend upstream lost too: a rebuilt binary changes all of a user's kinds at once.
- **Cost:** A stage cannot be put in before a sink to take out the token on which that fails. The sink itself must be mended first.
