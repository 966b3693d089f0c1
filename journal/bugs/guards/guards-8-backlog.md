# A backlog in a queue was not counted as lateness

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** Output was 40 s late, and the job `healthy`.
- **Cause:** Only sources were looked at.
- **Fix:** A queue's wait is its bytes over its rate. It counts in a paced or live job if its reader waited for no token in either
  of two readings.
- **Test:** `tests/bugs/guards/backlog_in_a_queue_is_called_healthy.py`.
- **What failed, and what is left:** Counting every queue would call a delay line late. Channels are summed by stage, so one slow
  process among many like ones is not seen until its source is held up.
