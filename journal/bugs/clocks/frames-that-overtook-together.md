# Frames that overtook others together were lost

Found by a tester (a model). Ten frames in a row took a route that was 0.1 s quicker, and were a gap.

**Cause.** If the frames that they had overtaken went on past them before the next tick, they passed for those of a clock that was ahead for a moment.

**Fix.** Such a clock leaves a hole as long as its frames, where they belong. With no such hole they are kept (`Route::has_overtaken`).

**Tests.** `frames_that_overtake_together_are_kept_but_not_those_of_a_clock_that_was_ahead`, and `inputs/route_that_is_quicker_for_a_moment_loses_its_frames`.

**Left.** They are still doubted if as many frames were lost just before them.

**Cost** (by reading, not timed). Nothing in speed, availability, formats or protocol.
