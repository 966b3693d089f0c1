# A dropout at a second's end refused the right rate

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** A file of 1.9 s that lost 30 ms around its turn of a second was refused, with no remedy.
- **Cause:** The rate was judged by one thread's valid frames, and any crossing of a second counted as its end.
- **Fix:** Invalid frames that are in step count (`vdif/rate.rs`). In a file with one turn of a second, so do all threads, and that second's end is seen only if the next one's first frame is there. The refusal then offers to leave that frame out.
- **Test:** `files/dropout_at_a_seconds_end_refuses_the_right_rate`, and `a_dropout_at_the_only_turn_of_a_second_keeps_the_right_rate`.
- **Cost:** A rate that is too high passes if a file has one turn of a second, and the frame after it is lost.
