# `stop` waited for a queue of a generator's tokens

Found by an independent tester (a model). 665b144 has it too. Nothing was lost.

- **How it showed:** Live input was gathered with an unpaced generator, and zipped with a clock. All of it was saved, but `stop` waited for thousands of ticks, and its `stall` blamed live input.
- **Cause:** A process's marks were what it had written at the survey that saw it pass the end of the input. By then the gather had filled its queue with the generator's tokens.
- **Fix:** A queue notes how much its reader had written when it found the end, counting what a burst has yet to hand over. That is the mark of a gather or a merge.
- **Limit:** The number is not in checkpoints, and there is none if the writer goes on, as a zip before the gather may. The marks are then taken at the survey, and the wait can be as long as before.
- **Tests:** `stop_waits_for_a_generators_tokens_behind_a_gather` and `stop_waits_for_the_last_gathered_token`, in `tests/bugs/core`.
