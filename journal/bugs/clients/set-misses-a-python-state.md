# A `set` missed a Python stage's `reads`, and swapped objects in its state

- **Found by:** Two testers (models), each by itself.
- **How it showed:** A mean of 100s was saved as 400 at the change. Tokens that waited in a state with their filter got the new filter. Both jobs exited 0.
- **Cause:** A change is a save and a restore. A saved state has the next firing's `reads`, and names the stage's own objects by their places. Nothing in it said under which settings.
- **Fix:** The values follow the pickle. If they differ at a restore, `reads` is asked again. If the state names any of the stage's objects, an instance with the old values saves it again, with copies of those that the new one
  lacks. A process that starts afresh has the values in force in `start` and in its first `reads`.
- **What lost:** Saving all such objects by value parts a state from its sentinels. Matching by checksum alone fails the job, and cannot tell two sentinels apart. A second pickle by value would double every checkpoint.
- **Tests:** `python/tests/test_settings.py`, which gives a new instance the new values and the old state; in `tests/bugs/connectors`, `set_is_missed_by_a_python_stages_reads` and `set_swaps_an_object_in_a_python_state`.
- **Cost:** Such a `set` opens the stage twice. The job fails, by name, if the old value can no longer be opened and the state holds an object made from it; or if a `reads` both takes turns by changing the state and follows the setting.
