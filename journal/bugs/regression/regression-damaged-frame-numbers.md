# Two damaged packets cost 2.5 s of good frames

- **Found by:** A new tester (a model), who was given the fix to break.
- **How it showed:** 250 good frames became zeros.
- **Cause:** Any two frame numbers beyond a second's end were taken for a sender that is too fast.
- **Fix:** Only the first two numbers beyond the end count, through which such a sender must go.
- **Test:** `tests/bugs/live/two_damaged_frames_cost_seconds_of_good_ones.py`.
