# Used input is kept if the last survey goes unanswered

- **Found by:** The simulator, in 17 of a million seeds of 1020fc00. Of those, 6030844 was traced.
- **How it showed:** A job finished with right output, and kept live input that it had used.
- **Cause:** Only a survey tells the leader what readers took. A thread that stands still for over 9.5 s at the job's end does not answer, and the leader then finishes the job without it.
- **Fix:** None; it is open. To wait would let a process that doesn't return keep a job from its end, and to free without the answer could delete input that nothing read. `rm` frees it. Not tried: to use the answers of the other shards, or one that comes after the end.
- **Test:** The drill `input_is_freed_though_a_thread_hangs_at_the_jobs_end`, which is expected to fail.
