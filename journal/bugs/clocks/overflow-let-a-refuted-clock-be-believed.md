# An overloaded listener believed a refuted clock, and lost right frames

`clock-rule/sky_tells_a_step_from_a_delay` failed three times in six on a loaded machine. A developer (a model) took that for a socket that overflows, so that all antennas break off at once.
With its listeners paused in turn (`--paused`), the script then saved 360 frames wrong on an idle machine. In the assembler's tests, 31 of 120 such nights failed.

**Causes.**

- Partners that had broken off had no say, so arrivals decided at once. Now those with a plain loss are kept first.
- Such a loss counted as a guess, which voided every earlier fringe with that partner. It also put an antenna that was taken on trust level with checked ones, so that it vouched for another with the same step.
- The partner's samples of a second earlier were missing, so nothing could be proved. Older ones now stand in.
- A refutation ended with its run, at any silence. It now stays with the route.
- A stretch that was too short for a verdict was believed, though it showed no fringe from half of the samples that it needed.
- Beside a loud tone, noise passed for a fringe, and a doubted clock is tried 30 times a second. A proof now needs a height of 8.

**Tests.** In `assembler/tests/skies.rs`: `a_listener_that_overflows_still_tells_a_step_from_a_delay`, `an_antenna_that_was_taken_on_trust_does_not_vouch_for_one_with_the_same_step` and `loud_interference_proves_nothing`.
For captures, `a_remeasured_clock_does_not_vouch_for_one_that_has_stepped_alike`.

**Cost.** 0.3 MB more for each antenna. The faintest fringes take twice as long. A refuted clock on a wandering lag needs a fringe or `--remeasure` to be heard again.

**Left.** Up to five frames between a break and an overflow are too few for the sky. In 600 fresh nights, three lost them, and one saved one wrong.
