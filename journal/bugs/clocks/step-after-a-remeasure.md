# A step after a remeasure put wrong samples in a new job

Found by a tester (a model), in the change that lets a new job read accepted frames. A clock stepped back 2 s after `--remeasure`, and the next job read its frames in place of right ones.

**Cause.** The operator's word covered a range of positions, and so also frames that claimed them later, or that a clock which was ahead had claimed before a restart.

**Fix.** It covers what was aside when it was noted (`Shelf::accept`), and nothing below the furthest frame that an earlier clock has set aside.

**Tests.** `skies/step_after_a_remeasure_overwrites_right_samples`, and `a_remeasure_does_not_vouch_for_times_that_an_earlier_clock_has_claimed`. It costs nothing.

**Also,** a listener that had been away took an old statement for news, and vouched for a step that had come since. Now the command itself tells the listeners that answer which statement is coming, and only they vouch.
One that is away just then accepts nothing. The test is `skies/old_remeasure_vouches_for_a_later_step`.
