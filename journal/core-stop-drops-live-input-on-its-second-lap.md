# `stop` drops live input that goes round a loop again (open)

Found by an independent tester (a model). 665b144 has it too.

- **How it shows:** A gather lets live tokens and feedback in, and a switch with a paced control sends each round again or out. After `stop`, 1 of 6 tokens is saved, with exit 0 and no event.
- **Cause:** The end of the input is followed once round a loop, by positions. Nothing says which tokens in the feedback channel are live.
- **Why it is open:** By positions this loop is the same as a delay line that never drains, so waiting for it to drain would hang those. Giving up after a time would still lose the tokens,
  and report a loss for every delay line. A real fix needs to know which input each written token came from. It has not been tried.
- **Until then:** End the stream with `feed`, and let the loop drain before `stop`.
- **Test:** `tests/bugs/core/stop_drops_live_input_on_its_second_lap.py`, expected to fail.
