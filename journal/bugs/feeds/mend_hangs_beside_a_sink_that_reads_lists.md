# A mend hangs beside a sink that reads lists

- **Found by:** A tester (a model), with random mends, cancels and kills; then shown with a script.
- **How it showed:** A fork fed a `write_file` and, through a small queue, a Python sink with `tokens=40`. The job was cancelled while it flowed, and then mended. Its replay stood still one or two tokens short of the file's end, and after 60 s the mend was refused: "it did not pause in time". The job was `running` meanwhile, with no `stall`. `kahn why` called the fork running, and the sink a source. A second mend worked in both of two tries.
- **Promise:** A cancelled job replays, and is then mended (docs/changes.md). A job never stands still without a cause (docs/promises.md).
- **Cause:** To see whether its permit covers its next firing, the sink makes a trial read, which gives its queue room for one more token. Only a real read told the fork. In a run that only repeats none came, since the queue was no longer full and the sink so not needed.
- **Fix:** A process that goes to sleep as not needed lets the writers of its inputs go on, if they have room.
- **Cost:** None outside a run that only repeats.
- **Test:** `tests/bugs/feeds/mend_hangs_beside_a_sink_that_reads_lists.py`.
