# Known issues of memory and growth that are open, or could not be shown

**Found by:** developers (models).

| issue | what was done |
| --- | --- |
| Tokens too large to spill | Open, with no fix tried. Spilling takes room for seven. The drill `a_backlog_of_very_large_tokens_spills` has tokens of a tenth of the budget, and is expected to fail |
| Shared rings pass the cap | Not shown. With all 32 rings in use and a backlog that took everything, a worker of 1,024 MiB peaked at 960: the allocator's slack is twice their size. `tests/bugs/core/shared_rings_pass_the_cap.py` passes |
| Very many like queues take over 5 s to grow | Not shown. Forks of 10,000 and 40,000 branches with queues of one token needed 17 and 16 detections, and by their events none stood for over 17 ms. The whole jobs took 4 and 17 s, on a loaded machine |
