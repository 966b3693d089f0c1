# A late job was healthy: after an outage, behind a loop, or once its feed had ended

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** Output was 29 to 35 s late, and `behind_seconds` under 3.
- **Cause:** A queue's bytes were divided by the rate since the run began, which a replay inflates. A queue did not count if its reader waited for anything, or once the sources had ended.
- **Fix:** Each shard times each queue's reader over the tokens that wait, and reports their part of the whole stream too. The lesser of the two is the wait. A queue is excused only while its reader waits for another timed stream that is not in a loop with it.
- **Test:** `guards/job_late_after_an_outage_is_called_healthy`, `guards/job_late_behind_its_feedback_loop_is_called_healthy` and `guards/job_late_once_its_feed_has_ended_is_called_healthy`.
- **Options, reasoned and not run:** The reader's pace alone, as was proposed, gives 120 s for output that is 24 s late, and any number for a reader that takes its tokens in bursts. The stream's part alone gives a job's whole age for a sparse stream's first token. Counting every queue would call an observation's dump buffer, or any delay line, late for good.
- **What failed:** Telling loops by the channels that are marked as feedback. The mark can lie anywhere in a loop.
- **Cost:** 24 bytes for each queue, and other counters between workers.
- **What is left:** A paced source that had ended before its run began no longer counts as timed. The simulator does not check the verdict.
