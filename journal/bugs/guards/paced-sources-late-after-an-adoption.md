# Paced sources stayed 3 s late after the leader's rack died

- **Found by:** A tester (a model), at 36bdd967.
- **How it showed:** Every later life was as late, and `lag_seconds` was 0.
- **Cause:** The new leader took the job's age from reports that had waited 3 s for a missing one.
- **Fix:** `Adoption` notes when each age came, and adds the time since.
- **Test:** `spares/paced_sources_stay_late_after_the_leaders_rack_dies`.
- **Cost** (by reading, not timed): The new leader keeps one more time for each job that it adopts.
