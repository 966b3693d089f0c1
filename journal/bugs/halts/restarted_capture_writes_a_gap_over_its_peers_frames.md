# A restarted capture writes a gap over its peer's frames

**Found by** a tester (a model).

**How it showed.** Two captures could not reach each other, and S3 refused puts. One missed a frame, and was then restarted. The 9 s from the outage's start to the restart became a gap, though the other held them. f9eac2f2 saves them.

**Promise.** `docs/live.md`: a missed packet becomes a gap only if the other capture is silent in the store too, or half of `--memory` is used.

**Cause.** Read. Since 3a5609cd, `answer_all` takes one letter at a time, and signs only that one while its put waits. The restarted capture asks under a new number, sees no sign, and gives its peer up.

**Fix.** While an answer is held up, each sign is for all who have asked.

**Cost.** None.

**Test.** `halts/restarted_capture_writes_a_gap_over_its_peers_frames`.
