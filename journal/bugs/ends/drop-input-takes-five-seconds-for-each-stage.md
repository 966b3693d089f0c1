# `--drop-input` takes 5 s for each stage with a state

- **Found by:** A model, on the release build. It came with abbedec4.
- **How it showed:** Behind a heartbeat and eight Python stages that count, `stop --drop-input` took 42 s, though all input was saved. Before, it took under 1 s.
- **The promise:** The flag gives up input that has not been used for 5 s.
- **Cause:** A stage counts as `holding` only once the one before it is given up on, so their waits add up.
- **Open.** The patience of such a stage could run while only holding stages are before it. That was not built, since it would lose input: nothing tells a counter from a delay line.
  Behind five stages that each delay by 3 s, the stop now takes 27 s and saves all 5 tokens. Before abbedec4 it saved none, and with 5 s for the whole chain the 15 s of delay would not pass either.
  A fix needs a stage to say whether its state holds input.
- **Test:** `tests/bugs/ends/drop_input_takes_five_seconds_for_each_stage.py`.
