# Lateness was wrong unless a feed and its job began together

- **Found by:** An independent tester (a model).
- **How it showed:** A job that was 46 s behind its feeder was `healthy`. One that had started 200 s before its feeder was `falling behind`.
- **Cause:** Unread bytes were divided by all of the feed's bytes over the job's age. Also, before any worker had sent counters, every source counted as having ended.
- **Fix:** The lower of that and the rate between two readings is used, or the latter if all that is unread came between them, and a second reading is taken whenever over a fiftieth of an open feed, and over 64 KiB, is unread. Without that floor `status` took 2 s for one unread token, which the trial `output_is_prompt_or_explained` caught. With no counters, the checkpoint's offsets are used.
- **Test:** `tests/bugs/guards/lateness_is_measured_by_the_jobs_age.py`.
- **Cost, and what is left:** The first fix alone left 4 verdicts of 7 wrong, which led to the second cause. `status` takes 2 s more often. Using the present rate alone called a late job healthy as a batch arrived, which a new tester (a model) showed with `guards/late_job_is_healthy_as_a_batch_arrives.py`.
