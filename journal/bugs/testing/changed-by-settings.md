# Checks of `set` that were changed

| check | change | why it is as strict |
| --- | --- | --- |
| `changes/setting_cannot_be_changed_once_the_first_input_has_ended`, `endings/mend_does_not_put_a_setting_back`, `endings/set_misses_a_running_process_of_its_stage`, `repairs/unrelated_mend_makes_a_refused_set`, `repairs/set_is_refused_for_a_lane_that_has_read_everything`, `test_a_set_whose_position_cannot_come_is_refused`, `test_a_mend_puts_a_value_back_only_if_a_late_set_has_asked_for_it` | Their networks are in lockstep | They are about the refusal of a `set` after the first input's end. Outside lockstep that now lands. Every assertion stays |
| `spares/set_after_a_restart_is_lost_behind_a_gather`, `spares/set_during_a_replacement_ends_in_a_false_deadlock` | The filter is a stage of two. The second has its own stream and sink, on the worker that is lost | Every `set` was refused, so no position was checked. The first filter, the fault and the times are as before. Both sinks must be the reference's, and a `set` must land |
