# `set` misses a running process of its stage

- **Found by:** A model, by reading while fixing mends; then shown with a script.
- **How it showed:** Two processes of a stage had a header as their first input, and one's had ended. `set 'scale_*' gain=2` exited 0, and only the other got the gain.
- **Promise:** If the input whose tokens are counted has ended, `set` exits 2.
- **Cause:** A shard gave the leader one answer for a process that had ended and for one that could never reach its position. `choose` left both out, and `set` refuses only a change with no position at all.
- **Fix:** An open process with other inputs answers `Held::MISSED`, and the change is then made in none. A mend can follow, for the whole stage.
- **Cost:** A `set` is also refused in the moment between such a process's last counted token and its end. The stage's other processes can still be set by name.
- **Test:** `tests/bugs/endings/set_misses_a_running_process_of_its_stage.py`.
