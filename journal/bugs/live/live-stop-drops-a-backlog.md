# `stop` ended a night before frames that listeners had

Found twice by an independent tester (a model). After an owner had been down for 30 s, the job finished without most of them. And while an antenna waited for a paused listener,
`stop` said that nothing fed it, and filled it with a gap.

**Cause.** An antenna's end counted as known once its owner was alive, though that had yet to release what had been heard.

**Fix.** For a stop, the end is unknown until the owner has caught up with the present as it found it, and again while it waits for a listener. `status` and `export --input` ask only what is released.

**Test.** `tests/bugs/live/stop_drops_the_backlog_that_listeners_heard.py` and `tests/bugs/holders/stop_zeroes_a_stretch_that_waits_for_a_listener.py`.

**Wrong guess.** The present was first taken as the earliest of the listeners' times, which for one that has just started is zero.

**Cost.** `stop` waits while an antenna has fewer than three holders, even if its owner is up.
