# A quiet source starved a sink once for each antenna

- **Found by:** A tester (a model).
- **How it showed:** 1,200 antennas each forked to two joins, one of which waited for a quiet source. The other's sink got nothing for 8 to 11 s, on idle workers.
- **Cause:** A sink's round grows one queue, and it rested 5 ms before the next.
- **Fix:** While it is still in the same wait, it asks again almost at once, and then ever later.
- **Test:** `tests/bugs/deadlocks/quiet_source_starves_a_sink_once_for_each_antenna.py`.
- **Cost:** A few more inquiries after a growth that frees nothing at once.
- **What is left:** Each queue still takes a round of three trips along the chain, so some thousands of them, or slow paths, pass the 5 s.
  Predicting like queues would not, but a prediction knows only queues on cycles, and may take memory that a starved queue must leave. That was read, and not built.
