# A clock that is set right for all antennas shuts the array out

**Found by** a tester (a model). 36bdd967 does not have it.

**How it showed.** Five antennas saw a source, and their common clock was 0.2 s fast. It was set right at one instant. Three had a route that was 0.15 s longer.
All five were zeros for the rest of the night. With equal routes nothing was lost. Clocks that were set right one by one also cost all five, where 36bdd967 loses two.

**Promise.** A step gives a gap "until it is right again", and a listener's time follows when most of its antennas step together.

**Cause.** Read. The quick antennas' new frames are compared with the slow ones' old frames, and are refuted. `Clock::is_proved` believes no rival time that has a refuted station.
The slow antennas then step too, so no witness is left, and nothing ends the refutation.

**Fix.** A refutation keeps a time out only while another antenna holds to the old one, and never one that is nearer the date. A new time makes the listener forget all fringes.

**Test.** `uses/clock_that_is_set_right_for_all_shuts_the_array_out`.
