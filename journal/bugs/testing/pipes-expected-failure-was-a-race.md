# The pipe's expected failure was a race

- **Found by:** CI on 932e0b1c, in which `known/producer_that_dies_in_a_pipe_ends_its_stream_for_good` said `RIGHT`.
- **Cause:** The open bug needs the producer to be dead before `feed` starts, and the script started both at once. That once, `feed` saw it alive, and rightly left the stream open.
- **Fix:** `feed` now starts only once the producer has died. The verdict and the control are the same. `tools/producer_that_is_killed_later_ends_its_stream` has the other order.
