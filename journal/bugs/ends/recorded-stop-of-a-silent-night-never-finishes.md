# A recorded stop of a silent night never finishes

- **Found by:** A model, on the release build. 36bdd967 has it too.
- **How it showed:** With all workers down and the antenna silent, `stop --fill-gaps` said that the job finishes when it next runs. That run waited for the rest of a token until the flag was given again.
- **The promise:** A recorded stop says so if its run must wait for input.
- **Cause:** While the stop awaits the holders, `level_lengths` is `None`, so `short_sources` finds none.
- **Fix:** `stop` says that the job must wait for input whenever it is in lockstep and its streams' lengths are unknown. The run still needs the flag again.
- **Test:** `tests/bugs/ends/recorded_stop_of_a_silent_night_never_finishes.py`.
