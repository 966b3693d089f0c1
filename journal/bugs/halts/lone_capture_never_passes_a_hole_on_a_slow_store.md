# A lone capture never passes a hole on a slow store

**Found by** a tester (a model).

**How it showed.** A capture's peer was dead, and etcd was frozen for 15 s, in which one frame was skipped. S3 then took 0.7 s for each request. The journal stood at that frame for as long as S3 was slow, and newer frames were dropped. f9eac2f2 passes it.

**Promise.** `docs/live.md`: a missed packet becomes a gap if the other capture is silent in the store too for 3 s.

**Cause.** Read. Since 3a5609cd, `await_answers` calls `can_put` once memory is half full. If that takes over 1.3 s, the look counts as an absence of its own, and resets `silent_since`. So it does at every look.

**Fix.** The time of its own put no longer counts as an absence, and that put may take 6 s.

**Cost.** None.

**Test.** `halts/lone_capture_never_passes_a_hole_on_a_slow_store`.
