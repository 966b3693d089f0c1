# Tests that failed now and then

**Found by** a model, which ran the scripts of `tests/bugs` over and over, at three times CI's load or more.

**Ports.** A Rust test's worker could not listen, since its port was taken. Ports were drawn at random, or taken from the kernel's own range and let go. Each test program now gives every port once, from below that range.

**Scripts that must keep time.** Some fail their own controls if their sender is a quarter of a second late. `known/repeated_puts_swamp_the_store` counts bytes that are put but not saved yet: 2 of 15 runs passed its bound of 1.5 at a load near 100, one of them before any change to puts. That was only a third of it: [the rest was a bug](../known/known-tries-copied-the-log.md).
Those in `timed.txt` now run last, a few at once. No limit has changed, but they meet less load than they did.

**Senders that were late.** `holders/heard_frames_are_lost` failed on a quiet machine: its sender was 0.29 s late. Its seven senders were real-time threads of one interpreter.
Each needs the interpreter's lock back after every sleep and packet, 2,800 times a second in all, and real-time priority does not help with that.
On eight crowded cores they fell up to 6.4 s behind, while real-time processes that only slept on the same cores woke at most 0.14 s late.
Every sender whose delay is checked is now a forked process (`_harness/sender.py`), which is forked again when a script assigns its routes or losses. No limit changed.
At loads of 190 to 670, the worst delay of 20 runs was 0.115 s. Five runs with threads, between those, had 0.03, 0.03, 0.16, 0.24 and 1.62 s. One of the 20 lost frames, at a load of 615: probably its workers were not yet listening again.
Two designs were not built: a thread that plans ahead for a sending process delays every change, and a process for each trial leaves the sender behind its script's main thread.
A fork does not see later changes, and eight scripts relied on such. They would have passed without their fault, so tables are now read-only, and rebinding a variable that a rule reads is an error.
Thirteen scripts still send from a thread of their own, and `timely_night` still tries a night three times.

**A script that assumed too much.** `operator/freeing_export_never_gets_past_a_lost_chapter` gave one sink's offset for all. A chapter can close amid a round of its fork, and kahn then rightly refuses that. The script now goes on sink by sink, as the message says.

**Scripts near their limits.** These ran on eight shared cores, at loads of 80 to 350.

| script | measured | limit | what takes the time |
| --- | --- | --- | --- |
| `known/mend_hangs_on_a_checkpoint_that_is_collected` | 39 s, [now 35](../../decisions/distant-clients.md#a-distant-bucket) | 45 s | some 65 calls in a row to a bucket 0.6 s away |
| `core/ninth_spread_is_out_of_memory` | 27 to 52 s | 60 s | ten moves, after each of which the lines fill again |
| `core/kill_pauses_a_job_that_the_rest_can_hold` | 3 to 8 s | 25 s | the recovery, and up to two moves |

**A control that ran out of memory.** That of `core/kill_pauses_a_job_that_the_rest_can_hold` did so in one of six runs. Four lines on three workers usually take three moves.
The run that was kept made one, and then no more, though one line had 8.5 of its 16 MiB. A spread goes by the room that workers last reported, and only to one with a quarter of its budget free.
So the layout depends on timing, and probably that run had no such worker. That guess [was wrong](../core/core-spread-refused-by-its-checkpoint.md).

**Not explained.** MinIO once did not start within 40 s. It started 600 times of 600 afterwards. The scripts now show its log.

The other failures were bugs of kahn's, and have files of their own.
