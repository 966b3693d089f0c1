# A route that is quicker for a moment loses its frames

**Found by** a tester (a model).

**How it showed.** An antenna sent all its frames with the right time. Now and then ten in a row overtook the others by 0.1 s, within `--lateness`. All three listeners doubted those ten, and they were saved as zeros.
So were two in a row that overtook by 40 ms. Twenty in a row, which last over 30 ms, were kept, and so was a single one, unless a frame was lost just as it came.
With a random 3% of the packets 0.1 s early, two thirds of those were lost on one antenna of three. 36bdd967 loses them too.

**Promise.** "Repeats and reordering cost nothing" (`docs/live.md`), and "a change of route costs nothing, within `--lateness`" (`docs/promises.md`).

**Cause.** Read. The early frames wait as a run. The frames that they overtook go on past them, since `Terms::follows` takes a hole of under 30 ms for none.
`Route::has_overtaken`, in `crates/journal/src/assembler/route.rs`, then finds the run behind the kept frames and early, and takes it for a clock that was ahead for a moment.
But the run fills that hole exactly, no other frame claims its time, and the sender left out none when it came.

**Test.** `inputs/route_that_is_quicker_for_a_moment_loses_its_frames`.

**Fix.** Since 0bdbf4dc, [early frames are kept](../clocks/frames-that-overtook-together.md) unless there is a hole as long as they are, where a clock that was ahead would have left one.

**Left.** They are still doubted if as many frames were lost just before them.

**Cost** (by reading, not timed). Nothing in speed, availability, formats or protocol.
