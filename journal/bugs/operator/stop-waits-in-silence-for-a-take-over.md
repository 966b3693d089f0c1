# `stop` waited in silence for a copy's `--take-over`

- **Found by:** A tester (a model).
- **How it showed:** In a copy of a store, `stop` of a job with a sink that writes elsewhere never returned, and gave no cause.
- **Cause:** Such a job is paused until the take-over, and `stop` waited for any job that had a leader.
- **Fix:** It records the stop, gives the cause and exits 0, as for a job with no worker. Any other pause is told after 5 s, as `wait` does.
- **Test:** `operator/stop_waits_in_silence_for_a_take_over`.
- **Cost:** None.
