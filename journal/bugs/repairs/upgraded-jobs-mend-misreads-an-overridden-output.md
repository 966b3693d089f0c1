# An upgraded job's mend misreads an output that its class overrides

- **Found by:** A model, by reading a change; then shown with a script.
- **How it showed:** An earlier release's stage overrode its base class's output with one of `float64`. A mend made that records, exited 0, and a waiting 1 was saved as 0. So it went with `complex128`, and with an output that `__init__` replaces. Before 1ff1b797 these were refused.
- **Promise:** A mend is refused if the output that made waiting tokens gets another type (docs/changes.md).
- **Cause:** `layouts_in` leaves out a name that has two layouts in the pickle. The old output then has only an `element`, and the new one only a `detail`, [so nothing is compared](mend-reads-waiting-numbers-as-records.md).
- **Fix:** As there.
- **Test:** `tests/bugs/repairs/upgraded_jobs_mend_misreads_an_overridden_output.py`.
