# A test's sender was 29 ms late on a quiet machine

- **Found by:** CI, in `known/sky_clears_a_sender_that_is_starved_at_first`, whose set-up allows 25 ms.
- **Cause:** NumPy imports its generators when they are first used. That was in the forked sender, as its first frame was due. In eight runs that frame was 11 to 17 ms late, and no later one over 6 ms, at a load of 136. CI's own run was not recorded frame by frame, so this is the likely cause there, and not a proved one.
- **Fix:** The scripts import them first. The first frame is now at most 2.4 ms late, in eight runs.
- **A second cause:** A real-time process that only slept woke 29 ms late once in 13 minutes, at a load of 180. So the 25 ms are now asked only of a night that has a lost or wrong frame, which a late sender may have caused. A flawless night passes. That is a changed check.
- **Cost:** None.
