# Spill files passed `--disk-size`

**Found by:** an independent tester (a model).

**How it showed:** 300 spilling queues took 420 MiB of 300.

**Cause:** Loans count tokens' weight, but a chunk also has its lengths, and is rounded up to pages.

**Fix:** The files count the pages that they take, a write that would pass the size is refused, and the offer is lowered by the
difference.

**Test:** `files_are_held_to_their_space_in_whole_pages`, and `tests/bugs/core/spill_passes_disk_size.py`.
