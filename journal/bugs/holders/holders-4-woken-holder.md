# A holder that woke from a pause expelled the listener that had the frames

Found by an independent tester (a model). Two of three listeners were paused for 8 s, and most of that became a gap.

**Cause.** The woken holder counted its own pause as the other's silence. The expelled listener was then not asked.

**Fix.** A call that runs out while its caller was held up is made again. A listener that is left out [is asked anyway](../live/live-4-listener-left-out.md).

**Test.** `tests/bugs/holders/woken_holder_expels_the_listener_that_heard.py`; the trial `released_samples_survive_random_faults` pauses two listeners.
