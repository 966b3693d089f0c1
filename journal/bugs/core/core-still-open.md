# Known issues of memory and growth that are open, or could not be shown

**Found by:** developers (models).

| issue | what was done |
| --- | --- |
| Tokens too large to spill | Open. Spilling takes room for seven, and the drill `a_backlog_of_very_large_tokens_spills` leaves less than one free. A design that needs none was worked through and not built: the queue would wait for each write, and change its share at each read. Credit to another thread cannot be taken back, and a full disk would leave no room for the token that the reader wants, which turns a report into a hang |
| A crawl of a minute before each spread, and an outage of the store that was shown late | Each was one simulator seed of an earlier build, and neither was kept as a drill. Some 400,000 fresh seeds have not shown them again |
| Shared rings pass the cap | Not shown. With all 32 rings in use and a backlog that took everything, a worker of 1,024 MiB peaked at 960: the allocator's slack is twice their size. `tests/bugs/core/shared_rings_pass_the_cap.py` passes |
| Very many like queues take over 5 s to grow | Not shown. Forks of 10,000 and 40,000 branches with queues of one token needed 17 and 16 detections, and by their events none stood for over 17 ms. The whole jobs took 4 and 17 s, on a loaded machine |
