# A new leader finds a wide job out of memory

**Open.**

**Found by** an independent tester (a model).

**How it shows.** A job of 7,000 grouped sources runs on two workers of 64 MiB. After its leader is killed, and a like worker has joined, it is `out_of_memory`.

**What failed.** The guess was that a new leader puts the larger group on itself. Giving the neediest worker's processes to the roomiest changed nothing, and was undone.

**Test.** `core/kill_of_the_leader_runs_a_wide_job_out_of_memory`, which is expected to fail.
