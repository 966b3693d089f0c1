# Late frames were taken for a clock that had stepped back

- **Found by:** A new tester (a model), who was given the fix for stepping clocks to break.
- **How it showed:** With `--lateness 2`, frames that came 1.5 s late became gaps if the timely ones paused for 0.1 s.
- **Cause:** The rule never asked whether the frames went over ones that had been heard.
- **Fix:** A frame that fills a hole is no step.
- **Test:** `tests/bugs/live/late_frames_are_taken_for_a_clock_that_stepped.py`.
