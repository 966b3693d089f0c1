# `--clear` after a `set` empties the sink's former destination

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** `kahn set` gave a Python sink another file, and exited 0. That file did not exist, so the job failed. A mend with `--clear`, meant to have the sink make it, exited 0.
  The sink emptied the first file, whose rows the job cannot write again, and then failed on the second as before. On an idle stream the first file is emptied even if the second exists.
- **Promise:** "Output is ... never lost". `--clear` gives up the sink's destination, and `set` had reported another one.
- **Cause:** The mend's checkpoint lies before the change's position. `Processes::open_in_place` gives the sink the values there, so its `Fresh` start has the old one.
  At the position it is started as `Restored`, with the new one. `Difference::clear_outputs` does not look at the job's changes.
- **Suggested fix:** Refuse `--clear` while a change for that sink lies beyond the checkpoint, or move such changes back to the seam.
- **Test:** `tests/bugs/tools/clear_after_a_set_empties_the_sinks_former_destination.py`.
