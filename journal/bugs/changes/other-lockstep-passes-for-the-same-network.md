# Another `lockstep` passes for the same network

- **Found by:** A model, while comparing the documents with the code.
- **How it showed:** `submit` of a network that differs only in `lockstep` exits 0, and the job keeps its first value.
- **Cause:** `submit` (crates/client/src/jobs.rs) takes the job's own value before it compares, as if that changed no output. It decides what `stop` saves.
- **Test:** `tests/bugs/changes/other_lockstep_passes_for_the_same_network.py`.
- **Open:** No fix was tried. A refusal must still let the commands of earlier releases' observations resume them.
