# A job that was late by several queues together was `healthy`

- **Found by:** An independent tester (a model), by reading; then shown with a test.
- **How it showed:** Behind four slow filters in a row, output was 17 s late.
- **Cause:** Lateness took the longest wait in any one queue.
- **Fix:** It takes the greatest sum along a chain of links.
- **Test:** `tests/bugs/guards/waits_along_a_chain_are_not_added.py`, and `waits_add_up_along_a_chain_and_not_across_branches_or_round_a_loop`.
- **Cost:** None.
- **What is left:** The sum is of each link's mean. One late branch of many counts only by its longest queue, since the counters don't say which branch that is.
