# A dropout at a second's end refused the right rate

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** A file of 1.9 s that lost 30 ms around its turn of a second was refused, with no remedy.
- **Cause:** The rate was judged by one thread's valid frames, and any crossing of a second counted as its end.
- **Fix:** All threads count, and invalid frames that are in step. A second's end is seen only if the next second's first frame is there (`vdif/rate.rs`). If just one is seen, the refusal offers to leave that frame out.
- **Test:** `files/dropout_at_a_seconds_end_refuses_the_right_rate`, and `a_dropout_at_the_only_turn_of_a_second_keeps_the_right_rate`.
- **Cost:** A rate that is too high passes if every second's first frame is lost in every thread.
