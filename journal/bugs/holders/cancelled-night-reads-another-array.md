# A cancelled night resumed with another array's samples

Found by a tester (a model), at 36bdd967.

- **How it showed:** `observe --submit` of another array changed the senders of its stations, and it then saved that array's samples as its own.
- **Cause:** The check of other nights passed over every job that had stopped.
- **Fix:** It passes over one only if that is final, or if all of its samples are past. `kahn map --array` still changes a sender on the operator's word.
- **Tests:** `antennas/cancelled_night_resumes_with_another_arrays_samples`.
- **Cost:** A stopped night with no end must be removed before `observe` maps other antennas to its stations.
