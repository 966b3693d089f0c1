# Frames that overtake others pass for another sample rate

**Found by** a tester (a model).

**How it showed.** An antenna sent all its frames, with the right time and rate. Every 25th overtook twelve others by 25 ms, well within `--lateness`.
From the second or third second on, all three listeners dropped every frame to the night's end: "sends too few frames to fill a second".
The same reordering cost nothing if no second's first frame overtook. With a random tenth of the packets overtaking, one of twelve antennas was refused so within 16 s.

**Promise.** "Repeats and reordering cost nothing" (`docs/live.md`), and listeners lose no frame that one of them heard (`docs/promises.md`).

**Cause.** `Shortfalls::vet` in `crates/ingest/src/packets/shortfalls.rs` closes a second at the first frame of the next. What that frame has overtaken counts as lacking, and there is no pause.
The overtaken frames come a moment later, but `number == second.number` keeps them from being counted. Two like seconds in a row refuse the sender.
Captures run the same code, and by reading it also judges frames that state the right rate. It came with a6f9cdb4.

**Test.** `inputs/overtaking_frames_pass_for_another_sample_rate`.

**Fix.** Since ee9a7aad, [overtaken frames count for their own second](../clocks/overtaking-passed-for-a-slower-rate.md), and its verdict waits for them.

**Cost** (by reading, not timed). Nothing in speed or formats. A sender whose rate is really wrong is refused a moment later.
