# Rising chirps were cleared as a train of pulses

**Found by** an independent tester (a model), in the fix for [trains of pulses](science-14-pulse-trains.md).

**How it showed.** With a chirp every 40 ms, 84% of the visibilities were unflagged and off by 62% of the source's flux. A louder one gave 8 confirmed pulses.

**Cause.** In a signal that repeats, a channel that is a little early is also nearly a period late, and any late lag would do.

**Fix.** The nearest channels that show a direction decide it, by the first lag whose lead is a third of the greatest. Taking the first lag that stands out failed: it cleared a faint chirp, and failed the unit test.

**Test.** `a_train_of_pulses_is_cleared_and_one_of_bursts_or_rising_chirps_is_not`, `tests/bugs/science/rising_chirps_pass_as_pulses.py`.

**Cost.** A sweep that moves over half a period from one channel to the next is taken for the opposite one.
