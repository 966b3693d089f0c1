# Counters fell part of the way, and Prometheus counted them twice

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** After a replacement, 3,500 firings were counted as 12,843.
- **Cause:** They were sums over the present workers or jobs.
- **Fix:** The server adds up each sum's rises while it has the same parts (`crates/watch/src/sums.rs`). Keeping a lost worker's count at the leader would not have survived a new leader.
- **Test:** `guards/counters_fall_part_of_the_way`, and `a_part_that_goes_or_returns_is_neither_taken_off_nor_counted_again`.
- **Cost:** The interval between two scrapes in which a part came or went is not counted.
