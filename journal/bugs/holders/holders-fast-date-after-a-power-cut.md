# A fast date zeroed the rest of the night after a power cut

Found by an independent tester (a model). The workers' date was an hour ahead. All restarted, one holder 12 s late and the antennas after it. Every later frame was saved as zeros. The fixes for late disks and dead antennas brought this in; df82f81 was right.

**Cause** (read from the code, not traced). With no listener that knew a time, the next epoch began at the date. Its first block counted as released, listeners borrowed that as the antennas' time, and the hour was sealed as a silence.

**Fix.** A borrowed time never passes what its lender has heard.

**Test.** `tests/bugs/holders/fast_date_zeroes_the_night_after_a_power_cut.py`: wrong in 4 runs of 5 before, right in 3 of 3 after.

**Cost.** One more request for each lender that is asked, once a second, while a listener knows no time.

**The epoch still began at the fast date**, and each second of sky then added an epoch to the log. Such an epoch is now [dropped](holders-stop-after-a-power-cut.md).
