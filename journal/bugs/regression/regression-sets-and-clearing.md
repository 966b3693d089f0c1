# Five faults in the first fixes to settings and mends

A tester (a model) found them by reading those fixes, and showed each on the real programs.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `--clear` emptied the destination that a `set` had replaced | The sink started afresh at its checkpoint, before the change's position | That is refused until it has reached the change | `test_a_sink_is_not_cleared_before_it_has_reached_a_set` |
| A `set` failed a stage with 320 MiB of tables and a sentinel in its state | The instance with the old values was opened beside the new one | They are opened in turn | `test_a_set_never_has_two_sets_of_tables` |
| What `open` sets in its Python, such as the time zone, went back to the old value | That instance was opened last | The new one is | `tests/bugs/tools/set_leaves_the_old_values_open_in_force.py` |
| A `set` failed a stage whose `reads` ends it for the new value | `start` and `reads` got the new value on the first state, even before a restore | Only a process that goes on from its first state has that made again | `test_a_new_value_may_have_reads_end_the_stage` |
| A renamed `deal` mixed totals unasked | Only one of the same name was compared | A new one, or one that starts afresh, chooses anew | `whatever_picks_a_part_needs_a_word_on_their_states` |

**A dead end.** Once a stage's first input had ended, a setting that was set before could be changed neither by `set` nor by a mend. After a `set` that came too late, a mend of that value is now taken, and the process goes by its file.
The cost is that the file must give every value that was set. The test is `changes/setting_cannot_be_changed_once_the_first_input_has_ended`.
