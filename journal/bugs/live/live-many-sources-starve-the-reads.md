# Eight reads at once starved a job with many live sources

- **Found by:** An independent tester (a model).
- **How it showed:** 100 captured antennas, 0.1 s from the store, fell ever further behind, and another job's tokens took 3 to 5 s.
- **Cause:** [The limit on reads](../core/core-many-live-sources-pass-the-cap.md) counted them, whatever their size.
- **Fix:** Reads share a 128th of the worker's memory, by the bytes that they fetch at a time. Four always run. The antennas are then 0.4 s behind.
- **Test:** `known/many_live_sources_starve_the_journals_reads` counts the reads that reach the store at once. The tester's script timed 2,000 requests a second through a proxy, and so also failed with the fix on an overloaded machine.
- **Wrong guess:** A 32nd, or eight large reads, brought `core/many_live_sources_pass_the_cap` within 1 MiB of its cap.
- **Cost:** A small worker runs four large reads at once, where it ran eight. That was not measured.
