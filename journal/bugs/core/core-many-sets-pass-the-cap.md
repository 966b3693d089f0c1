# Many `set`s of a wide stage take a worker past `--memory`

- **Found by:** A tester (a model).
- **How it showed:** After 320 `set`s of a stage of 1,500 processes, workers of 64 MiB had 74 and 75. The job went on. In lockstep they stayed at 60.
- **Cause, by reading:** Outside lockstep a change has a position for each process, by name. The ledger keeps that in `Job::settings` for good, and in a `change` event until its chapter is closed. No budget counts it.
- **Status:** Open. No fix was tried, for lack of time.
- **What a fix needs:** Changes that both checkpoints have passed must leave the ledger for the store, with their net effect left behind. `status`, mends and the choice of later positions all read the whole list. Sharing the names would only slow the growth.
- **Test:** `tests/bugs/core/many_sets_of_a_wide_stage_pass_the_cap.py`, which is expected to fail.
- **A second look, by reading:** A restart is worse. Each process's plan has every change, and its schedule parses each into a table of its own. Sharing the names in memory leaves a snapshot of 17 bytes for each position, twice over.
  Counting the positions in the leader's budget would only turn this into a job that is out of memory. Neither was built.
