# The pipe's expected failure was a race

- **Found by:** CI on 932e0b1c, in which `known/producer_that_dies_in_a_pipe_ends_its_stream_for_good` said `RIGHT`.
- **Cause:** The open bug needs the producer to be dead before `feed` starts, and the script started both at once. That once, `feed` saw it alive, and rightly left the stream open.
- **Fix:** `feed` now starts only once the producer has died. The verdict and the control are the same. `tools/producer_that_is_killed_later_ends_its_stream` has the other order.
- **Checked by** a reviewer (a model) who had not written it. It is as strict, and was `WRONG` in 35 runs of 35.
- **Left:** By reading, that reviewer found narrower races in four more expected failures. None has been seen to pass, and none was changed.

| script | its race | a cure that was not tried |
| --- | --- | --- |
| `restores/killed_bystander_keeps_a_whole_stream_open` | Its helper must start within a second | Wait for a file that shows it |
| `core/replay_on_a_crowded_machine_passes_its_time` | The replay can end before the crowding begins | Wait for the workers once it has begun |
| `operator/restore_undoes_what_an_unconfirmed_status_has_shown` | A mark can land after the proxy's rule is lifted | Lift it after the restore |
| `operator/own_stage_loses_a_late_field_at_a_kill` | A wait stands in for a committed checkpoint | Wait for trimmed input |
