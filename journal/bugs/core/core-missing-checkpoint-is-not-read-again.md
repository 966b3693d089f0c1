# A checkpoint that was missing for a second was dropped 25 s later

- **Found by:** The simulator, in seed 5005109 of 1020fc00.
- **How it showed:** "A run is lost for nothing: its checkpoint cannot be read". The job replayed from its beginning.
- **Cause:** The store hid the checkpoint for 1 s, and a new leader was told that it was missing. The leader acts on that only once it has the job's graph, which a slow key held up for 25 s. By then the checkpoint was back, and the check's 20 s after a fault were over.
- **Fix:** None; it is open. The leader does what it would have done at once with a quick store. Reading again would only narrow the case, and was not tried.
- **Test:** The drill `a_checkpoint_that_is_back_before_a_slow_graph_is_used`, which is expected to fail.
