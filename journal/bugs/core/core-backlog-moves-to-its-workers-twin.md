# A backlog was still moved to and fro between like workers

**Found by** an independent tester (a model).

**How it showed.** A job that fitted on neither of two like workers was moved 8 to 12 times before it was out of memory.

**Cause.** The rule for like spares compared the disks' offers exactly. A real worker that has spilled deducts its files' overhead, which the simulator's disks don't have.

**Fix.** A spare's disk must offer an eighth more to count as larger.

**Test.** `core/backlog_moves_to_and_fro_between_like_workers`.

**Cost.** A backlog that would just fit on a spare whose disk is under an eighth larger is out of memory.
