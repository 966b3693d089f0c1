# A restore that a disk refused was tried again at once

**Found by:** [another bug's drill](../core/core-stand-waits-out-a-refusal.md), which made some 35 runs, 10 ms apart.

**Cause:** A disk that refuses a write offers no room from then on. But the leader heard that only with the next heartbeat, up to 0.5 s later,
and until then planned the same restore again and again.

**Fix:** A worker whose disk fails a restore sends its status before that news. The job is then planned without that disk, or waits for it.

**Not built:** a delay before each such restart, which would hold up a job that fits elsewhere. A disk that loses a backlog of a running job
still gets one restore at once, since one failure may be chance.

**Test:** `a_disk_that_refuses_a_restore_costs_one_restart`. Without the fix its 12 seeds lose 2 to 63 runs each, and with it one at most.
