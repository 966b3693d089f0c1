# The events example lost rows and lines, and split a second

All three were found by testers (models). Their scripts are in `tests/bugs`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A power cut undid the last commit, which a checkpoint had passed | By default SQLite does not sync the folder from which it deletes its journal | `pragma synchronous = extra`, which costs one more sync for each commit | `connectors/counts_example_loses_rows_at_a_power_cut` |
| After a line of 70 kB, the sender's next 100 events were not counted | `readuntil` raised, which ended that connection | Only that line is left out, with a message | `known/events_example_drops_all_lines_after_a_long_one` |
| After a restart within a second, a user had two rows for it | The new listener marked that second again | A mark that is no later than the last is ignored | `known/events_example_splits_a_second_at_a_restart` |
