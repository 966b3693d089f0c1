# `stop` left acknowledged input unused if it was joined to a generator

Found by an independent tester (a model).

- **How it showed:** `zip(live, count)` finished with 279,644 of 4,000,000 tokens.
- **Cause:** Outside lockstep, generators were ended at once, wherever the live sources were.
- **Fix:** They go on while acknowledged input that they are joined to is being read, and a second more. This is not exact: tokens that wait in queues for longer than that can still outlast the generator, and a job with a paced source is left as it was, since it might never end.
- **Test:** `tests/bugs/changes/stop_leaves_input_joined_to_a_generator_unused.py`.
- **Cost:** Such a stop takes as long as its backlog.
