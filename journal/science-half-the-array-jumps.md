# A jump of half the array is not flagged

**Open.** Earlier builds have it too, for longer.

**Found by** an independent tester (a model).

**How it shows.** Four of eight antennas step together by 17 degrees, with a faint calibrator. For over ten integrations, baselines between the halves keep their weight, 15 to 29% off, with a stated error of 7%.

**Cause**, as read from the code. The band's check compares each antenna with the median, which lies between the halves, so each is within the tolerance. Its verdict also neither restarts nor widens the channels' estimates.

**Test.** `science/half_the_array_jumps_unflagged`, which is expected to fail. No fix has been tried.
