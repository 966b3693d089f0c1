# A stop during a partition or an outage of S3 dropped acknowledged input

Found by testers (models).

- **How it showed:** `stop` exited 0, and the job finished with 4,097 of 45,000 tokens, or 12 of 18. An event said that the input was passed over.
- **Cause:** A join whose chain of waits had come round and stood still for 21 s was given up on. But a link that has never connected ends its run only after 60 s, and tokens that wait for the store look like a full queue.
- **Fix:** The 21 s are gone. A join that is stuck is given up on only if the detector has proven its cycle and reported it as out of memory, or if all that it writes goes to joins that are given up on.
- **Tests:** `history/stop_during_a_partition_drops_acknowledged_input` and `leads/stop_during_an_s3_outage_drops_acknowledged_input` in `tests/bugs`.
- **What lost:** Counting no time while a writer awaits its reader passed the first script and failed the second. Each further outage would have needed a case of its own.
- **Cost:** A stop waits for as long as the fault lasts. It also waits, with a `stall` event, for a join behind a starved queue that has no memory to grow, or behind a deadlock under `--no-detection`.
