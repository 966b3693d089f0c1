# After an upgrade, new built-in kinds took over jobs that had own kinds of those names

Found by an independent tester (a model).

- **How it showed:** A waiting job finished without its carriage returns, and a running one failed.
- **Cause:** The first release stored no fingerprints, so kinds went by name and version.
- **Fix:** In such a job, a name that was not built in then must be a worker's own kind.
- **Test:** `a_build_must_have_the_jobs_own_kinds_and_no_others_in_their_place` in `crates/protocol/src/ledger/record.rs`; `tests/bugs/operator/upgrade_swaps_own_file_kinds_for_built_in_ones.py`.
