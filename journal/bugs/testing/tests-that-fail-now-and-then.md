# Tests that failed now and then

**Found by** a model, which ran the scripts of `tests/bugs` over and over, at three times CI's load or more.

**Ports.** A Rust test's worker could not listen, since its port was taken. Ports were drawn at random, or taken from the kernel's own range and let go. Each test program now gives every port once, from below that range.

**Scripts that must keep time.** Some fail their own controls if their sender is a quarter of a second late. `known/repeated_puts_swamp_the_store` counts bytes that are put but not saved yet: 2 of 15 runs passed its bound of 1.5 at a load near 100, one of them before any change to puts.
Those in `timed.txt` now run last, a few at once. No limit has changed, but they meet less load than they did.

**Senders that were late.** `holders/heard_frames_are_lost` failed on a quiet machine: its sender was 0.29 s late. Its seven senders were real-time threads of one interpreter.
Each needs the interpreter's lock back after every sleep and packet, 2,800 times a second in all, and real-time priority does not help with that.
On eight crowded cores they fell up to 6.4 s behind, while real-time processes that only slept on the same cores woke at most 0.14 s late.
Every sender whose delay is checked is now a forked process (`_harness/sender.py`), which is forked again when a script assigns its routes or losses. No limit changed.
Two designs were not built: a thread that plans ahead for a sending process delays every change, and a process for each trial leaves the sender behind its script's main thread.
A fork does not see later changes, and eight scripts relied on such. They would have passed without their fault, so tables are now read-only, and rebinding a variable that a rule reads is an error.
Thirteen scripts still send from a thread of their own, and `timely_night` still tries a night three times.

**A script that assumed too much.** `operator/freeing_export_never_gets_past_a_lost_chapter` gave one sink's offset for all. A chapter can close amid a round of its fork, and kahn then rightly refuses that. The script now goes on sink by sink, as the message says.

**Not explained.** MinIO once did not start within 40 s. It started 600 times of 600 afterwards. The scripts now show its log.

The other failures were bugs of kahn's, and have files of their own.
