# Checks of `set` that were changed

| check | change | why it is as strict |
| --- | --- | --- |
| `changes/setting_cannot_be_changed_once_the_first_input_has_ended`, `endings/mend_does_not_put_a_setting_back`, `endings/set_misses_a_running_process_of_its_stage`, `repairs/unrelated_mend_makes_a_refused_set`, `repairs/set_is_refused_for_a_lane_that_has_read_everything`, `test_a_set_whose_position_cannot_come_is_refused`, `test_a_mend_puts_a_value_back_only_if_a_late_set_has_asked_for_it` | Their networks are in lockstep | They are about the refusal of a `set` after the first input's end. Outside lockstep that now lands. Every assertion stays |
| `spares/set_after_a_restart_is_lost_behind_a_gather`, `spares/set_during_a_replacement_ends_in_a_false_deadlock` | The filter is a stage of two. The second has its own stream and sink, on the worker that is lost | Every `set` was refused, so no position was checked. The first filter, the fault and the times are as before. Both sinks must be the reference's, and a `set` must land |

## The verdict of a tester (a model) who did not write it

**Each is as strict as before,** and the seven scripts passed at 6c56fcaa. The two Python tests were only read.

- No assertion, limit or time of the first row has changed. Three of its scripts, in their old form, stop at the refusal that no longer comes, so they had to move.
- `set_misses_a_running_process_of_its_stage` and `set_is_refused_for_a_lane_that_has_read_everything` pass in their old form too, with the gain changed. Their move left those two cases unchecked outside lockstep, so both have their old form again.
- The refusal is still what a job outside lockstep gets if an earlier release made its first `set`. No script has such a job.
- The two scripts with spares are stricter, since they now need a change to land and compare a second sink.
- The change to `stop` (c895e894) altered no check.
