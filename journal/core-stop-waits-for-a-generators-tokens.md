# `stop` waits for a queue of a generator's tokens (open)

Found by an independent tester (a model). 665b144 has it too. Nothing is lost.

- **How it shows:** Live input is gathered with an unpaced generator, and zipped with a clock. All of it is saved, but `stop` waits for thousands of ticks, and its `stall` blames live input.
- **Cause:** A process's marks are what it had written at the survey that saw it pass the end of the input. By then the gather has filled its queue with the generator's tokens.
- **Why it is open:** The true marks are its positions at the firing that found the end, in the middle of a burst, which nothing records. It has not been tried.
- **Until then:** State a small capacity for that channel, or use `cancel`.
- **Test:** `tests/bugs/core/stop_waits_for_a_generators_tokens_behind_a_gather.py`, expected to fail.
