# A mend hangs beside a sink that reads lists

- **Found by:** A tester (a model), with random mends, cancels and kills; then shown with a script.
- **How it showed:** A fork fed a `write_file` and, through a small queue, a Python sink with `tokens=40`. The job was cancelled while it flowed, and then mended. Its replay stood still one or two tokens short of the file's end, and after 60 s the mend was refused: "it did not pause in time". The job was `running` meanwhile, with no `stall`. `kahn why` called the fork running, and the sink a source. A second mend worked in both of two tries.
- **Promise:** A cancelled job replays, and is then mended (docs/changes.md). A job never stands still without a cause (docs/promises.md).
- **Cause:** Not fully traced. It is in a run that only repeats (crates/shard/src/repeating.rs): the file wants a token of the fork, and the sink, which is partway through a list, is not woken. It did not show with `tokens=1`, with no stated capacity, with a Python stage in the sink's place, or with a `sink` in the file's.
- **Suggested fix:** Look at how `is_needed` and `pass_need_on` pass the file's need through the fork to a sink that waits for permits within one firing.
- **Test:** `tests/bugs/feeds/mend_hangs_beside_a_sink_that_reads_lists.py`. It takes over 60 s to say WRONG.
