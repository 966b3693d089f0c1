# A test's sender was 29 ms late on a quiet machine

- **Found by:** CI, in `known/sky_clears_a_sender_that_is_starved_at_first`, whose set-up allows 25 ms.
- **Cause:** NumPy imports its generators when they are first used. That was in the forked sender, as its first frame was due. In eight runs that frame was 11 to 17 ms late, and no later one over 6 ms, at a load of 136. CI's own run was not recorded frame by frame, so this is the likely cause there, and not a proved one.
- **Fix:** The scripts import them first. The first frame is now at most 2.4 ms late, in eight runs.
- **A second cause:** A real-time process that only slept woke 29 ms late once in 13 minutes, at a load of 180. So the 25 ms are now asked only of a night that has a lost or wrong frame, which a late sender may have caused. A flawless night passes. That is a changed check.
- **It came back:** CI failed `known/step_within_a_wandering_lag_is_saved_all_night` for a sender that was 31 ms late. That night always has a gap, so the 25 ms were always asked of it, as of three expected failures. Its verdict would have been `RIGHT`.
  No test can have its host never hold a process up, and no promise excuses a flaw by a sender's being late. So the lateness is now only printed, and each night is judged by its frames.
- **Other such checks:** The scripts, the history check and the browser's and Python's tests were then run with all their processes frozen for 50 ms every 3 to 9 s, beside a load of 100 to 190. All of them passed, so none other was changed. The Rust tests were not run so.
- **Cost:** None.
