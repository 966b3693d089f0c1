# A new leader found a wide job out of memory

**Found by** an independent tester (a model).

**How it showed.** A job of 7,000 grouped sources ran on two workers of 64 MiB. After its leader was killed, and a like worker had joined, it was `out_of_memory`.

**Cause.** The job had in fact run with both groups on the worker that did not lead. The ends of 7,000 channels between workers cost more than the leader had left. Whether placement came upon that layout depended on the order of the workers.

**What failed.** The guess was that a new leader puts the larger group on itself. Giving the neediest worker's processes to the roomiest changed nothing, and was undone.

**Fix.** A job that fits no other way is tried on its roomiest worker alone, before it may overdraw.

**Test.** `core/kill_of_the_leader_runs_a_wide_job_out_of_memory`.

**Cost.** One more placement for a job that does not fit, if its least memory would fit that worker. Placement is still a heuristic, and may miss a layout on two workers of three.
