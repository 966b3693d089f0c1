# A wrong clock after a power cut zeroed later nights

Found by an independent tester (a model). All workers restarted, one holder 14 s late, and the antennas came back a day ahead. A later night with right clocks had no frames. The [first fix](../live/live-1-wrong-clock.md) missed this.

**Cause.** A stretch has one doubt. This one waited for the late disk, so it was not marked as still to come. Once the disk was back, the day was sealed as a silence.

**Fix.** Before any of a stretch is sealed, one that leaps over the date is marked as still to come. It is then dropped when the antennas return to the date.

**Test.** `tests/bugs/holders/wrong_clock_after_a_power_cut_zeroes_later_nights.py`.

**Cost.** Such a stretch waits until the clock or the date is set right, as it does with no late holder.
