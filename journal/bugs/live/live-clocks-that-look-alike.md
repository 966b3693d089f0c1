# Clock faults that no rule can tell from a cure (open)

Found by independent testers (models), as costs of the fixes for [antennas that catch up](live-antenna-shut-out.md) and [clocks that are set right](live-clock-set-right-on-a-slow-route.md).

**What a listener knows.** A frame's timestamp less its time of arrival is the clock's error less the route's delay. Nothing measures either alone: an antenna answers nothing, and its samples are noise.
So for any constant, a night with that much more error and that much more delay gives the same packets at the same moments.

| timestamps | in one night | in the other | what is done |
| --- | --- | --- | --- |
| 0.28 s behind, then in step | a slow route, and the clock jumps ahead | a slow clock, which is set right | believed at once, so the first is saved at a wrong time |
| in step, then 0.15 s behind | the clock steps back | a slow route, and a fast clock that is set right | believed after 10 s, so the second loses those, and the first is then saved at a wrong time |

In each row the first needs a gap, and the second its samples. `a_wrong_clock_and_one_that_is_set_right_can_give_the_same_timestamps` in `crates/journal/src/assembler/tests.rs` plays all four.
A fault that ends after some seconds has a twin too, in a clock that is right only for those.

**Waiting** brings nothing new, since both can go on all night, and the job must go on. **Refusing** both loses a good antenna for good, as 665b144 did in the first row. Only a frame that no listener heard may be a gap.

**Considered.**

- Believing a leap only if the skipped frames still come tells a quicker route from a jump, but not a clock that is set right.
- The script's jump ends 0.08 s ahead of the others and of the date, within the 0.1 s that they are allowed to differ. A tighter bound would pass the script, leave every jump of up to the delay as it is, and shut out an antenna whose route is the quickest.
- Holding a leap's frames for 10 s would catch a short fault only, and takes several times a listener's memory.

The harm is bounded: a believed error is under 0.9 s, and no more than the route's delay and 0.1 s, or the lateness. Each such step leaves a gap, with its event.

**Tests,** all expected to fail: `tests/bugs/holders/clock_that_jumps_by_its_routes_delay_is_saved.py`, `a_step_back_within_the_lateness_is_never_believed` and `a_clock_that_is_set_back_on_a_slow_route_loses_nothing`.

**Small jumps** are believed too: those under 0.25 s forward or 0.1 s back, though the manual once promised a gap for every jump that comes back.
`a_jump_forward_by_under_a_quarter_of_a_second_is_a_gap` and `a_jump_back_by_under_a_tenth_of_a_second_is_a_gap` are expected to fail.
