# A sound stage hangs on a token that it is shown again

**Found by** a tester (a model).

**How it showed.** A Python stage looped once for each packet that was missing before the present one, by numbers that wrap at 2^32. It had an array as scratch space, and its input had no gaps.
The job stood still at an early checkpoint. After 30 s its status was still `running`. Without the array it finished.

**Promise.** A deterministic stage saves what the network gives (`docs/promises.md`). Nothing asks a stage to cope with input that it never gets.

**Cause.** Read. At a save, `Hosted._check_arrays` in `python/src/kahn/stages/host.py` fires a twin in the present state on an early firing's token. To this stage that is a gap of 4 billion packets.
It allows for an exception, but not for time or memory. It came with 0a05a749.

**Test.** `inputs/sound_stage_hangs_on_a_token_that_it_is_shown_again`.

Open.
