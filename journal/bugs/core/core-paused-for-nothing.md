# Three seeds in which a job was "paused for nothing"

**Found by:** the simulator, in seeds 97042930, 97188363 and 97197113 of df82f81. All were traced on that commit.

**How it showed:** A job with live input was still `paused` 6 s after its faults, following a process's panic.

**Cause:** Such a job gets up to 60 s for a checkpoint just before the failure.

- In 97188363 the job was moved during that, and a firing of 8 s followed. The pause was right, but its cause was the move's, which
  was over. 78a66a7 has since had each run of a rescue log its own cause.
- In 97042930 the checkpoint went to the store a token at a time, as the seed allowed one byte on its way. In 97197113 the replay
  needed a starved queue to grow three times, at 2 to 4 s each. Both jobs were moving, and their cause was true. The check was
  wrong: it knew of the 5 s that other jobs get, but not of the 60.

**Fix:** The check allows that pause only with that cause, for a job that is live or to be mended, for 60 s, and while something
has moved or been saved in the last 5 s.

**Test:** `crates/sim/src/drills/rescues.rs`, which also replaces the pinned seed 624319. Each drill asserts that it reached a long pause.

**Notes:** Seed 2001487, which failed alike on some later commit, passes now. Its schedule may only have shifted, so its cause is not known.
