# Timestamps that jumped back by under 0.9 s were believed

- **Found by:** An independent tester (a model).
- **How it showed:** One of four antennas stepped back 0.5 s for 4 s, and 350 frames were saved at a wrong time, as good data.
- **Cause:** A step back was known only by its size, and stations may be 0.9 s apart.
- **Fix:** A listener notes a checksum of each station every 10 ms. A sender that gives other samples for such a time has stepped. Its frames are refused while it is over 0.1 s behind its own pace and most other stations, unless it agrees with the date.
  A second route that repeats the same samples is no step.
- **Test:** `tests/bugs/live/clock_that_jumps_by_a_fraction_is_saved_as_good_data.py`, and `a_jump_by_a_fraction_of_a_second_is_a_gap`.
- **Cost:** A hundred checksums a second for each antenna. It was not measured.
- **Left:** A step that stays within the lateness is believed after 10 s ([why](live-clock-set-right-on-a-slow-route.md)). Up to 0.1 s back, and 0.25 s forward, is within the network's jitter. A step of the only antenna that a listener hears, or of most, is believed as before.
