# A lossy link cost a bursty antenna the frames that came

Found by a tester (a model). For 1.3 s only the first half of every second burst got through, and all 30 of those frames became gaps.

**Cause.** `Route::timely` compared them with the last kept frame, which ended a burst. A burst's first frames are always later than that.

**Fix.** Frames that are too few to show their delay may be as late as that part of the sender's bursts usually is.

**Tests.** `a_link_that_passes_only_parts_of_bursts_costs_no_frame_that_came`, `a_link_that_comes_and_goes_costs_no_frame_that_came`, and `files/lossy_link_costs_a_bursty_antenna_the_frames_that_came`.
