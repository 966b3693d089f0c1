# A mended job waited for a disk that it had

- **Found by:** The simulator, in seed 6523074 of 1020fc00.
- **How it showed:** A mend added two stages to a job with a backlog on disk. It stayed paused on its only worker: "it does not fit on the 1 workers that are left".
- **Cause:** It no longer fitted in memory, even with the backlog on the disk. Any job whose checkpoint needs disks was taken to have lost some.
- **Fix:** A mended job that has its workers to itself waits only if larger disks would do. Otherwise it is out of memory, and resumes on larger workers. A first try asked whether it fits with no tokens, which it did: a queue on disk needs memory too.
- **Test:** The drill `a_mend_that_leaves_no_memory_for_a_backlog_on_disk_is_out_of_memory`.
