# A stopped job's later samples fill the smaller disks

**Found by** a tester (a model).

**How it showed.** A job was cancelled, and a night read the same antennas. Nothing failed. One listener had a larger disk than the other two.

- With no spare, the night stood still from the moment that the small disks were full. It would go on only once the large one was nearly full too.
- With roomy spares it went on, but the two small listeners dropped all that they heard. Every packet that the third missed became zeros: 160 frames in 20 s, at a loss of 2%.

With the job removed, or with three small disks, the night was whole.

**Promise.** "A stopped job's later samples give way to a running job's" (`docs/promises.md`). "A listener misses frames: it gets them from the others" (`docs/live.md`).

**Cause.** Read. `Array::review_halts` makes a hole only when `Plan::leeway` is short. That goes by each antenna's *roomiest* listener, which suits giving a listener up.
But the other listeners drop frames, and a full holder holds the night up, long before then. Stand-ins are not counted at all.

**Fix.** It goes by the fullest listener of the antennas that running jobs read, or by the third roomiest disk of all (`Plan::leeways`). So a small stand-in that can be replaced costs nothing.

**A regression.** The first form also took the size of its holes from the fullest disk, so one with no room at all made none. They now go by the largest disk that is due, and one that is too small for the running jobs themselves has no say.
A tester (a model) found that, with `halts/listener_without_room_keeps_a_cancelled_job_from_giving_way`.

**Cost.** A stopped job keeps only as much as the smallest of those listeners can.

**Tests.** `ledgers/cancelled_job_stops_a_night_on_unequal_disks` and `ledgers/cancelled_job_leaves_an_antenna_one_listener`.
