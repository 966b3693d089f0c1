# A listener without room keeps a cancelled job from giving way

**Found by** a tester (a model).

**How it showed.** Another file filled one listener's file system, and a spare took its place. The cancelled job got no hole, the other disks filled, and the night was zeros from then on. f9eac2f2 keeps every frame.

**Promise.** `docs/live.md`: a stopped job's samples give way, or move to the store, when another job needs the room.

**Cause.** Read. Since d74777bb, `least_leeway` gives the least leeway with its own margin, which is 0 for a disk of no capacity. `review_halts` makes holes of `margin` blocks, so they are empty. With a tiny disk they are slower than the sky.

**Fix.** Holes go by the largest disk that is due, and a disk that is too small for the running jobs themselves has no say.

**Cost.** None.

**Test.** `halts/listener_without_room_keeps_a_cancelled_job_from_giving_way`.
