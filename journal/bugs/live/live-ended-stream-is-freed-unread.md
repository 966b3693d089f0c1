# An ended stream was freed, though nothing had read it

- **Found by:** An independent tester (a model).
- **How it showed:** A zip took 5 of 100 fed tokens. The job finished, and `export --input` gave nothing.
- **Cause:** Input counted as used once the source had written its last token into its channel. A reader that ends drops what waits there.
- **Fix:** Only the reader's word counts. A survey says when it has emptied a channel that has ended, and only then is the whole stream freed. A checkpoint frees nothing beyond what a reader that is over has taken. The source's own notice is gone; its old records are ignored.
- **Test:** `core/ended_stream_is_freed_though_nothing_has_read_it`. The simulator required the wrong rule, that all be freed once the source has ended. It now requires that once the reader has taken all, with no excuse for faults. At first that check missed a reader that takes the last token and ends in one step: a leader that never frees a whole stream failed only about half of the seeds that it now fails. No simulator check notices that too much is freed at a job's end; only the script does.
- **Wrong guess:** Freeing what was taken from a source that is left without readers, before the job's end. The simulator refuses that, and also going by what an earlier run had taken, or forgetting that at a mend. So what a run took before a mend undid it still counts as read when the job ends.
- **Cost:** If a shard never answers the last survey, input after the last checkpoint stays until `rm`, even of an ended stream. So does that of a reader which ended before the upgrade.
- **Left:** Of 30,000 seeds of the simulator, 18949 and 22636 fail its check of used input. In both the last survey goes unanswered, and the job keeps input that it has used. In both a thread is frozen for 11.8 s, and the survey is waited for 9.5 s.
