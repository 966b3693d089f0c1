# Out of memory while part of the disk was lent and unused

**Found by:** a developer (a model), while checking that a job is out of memory only when its disk is full.

**How it showed:** Two backlogs of 440 MiB in all, one after the other, were out of memory with 35 MiB of memory and 450 of disk.

**Cause:** The first had borrowed up to half as much again as it came to need, and kept that for as long as it stood.

**Fix:** When a needed growth is refused, every spilling queue gives back half of what it has not used, down to two chunks.

**Test:** The drill `a_loan_of_the_disk_that_is_unused_goes_to_the_next_backlog`.
