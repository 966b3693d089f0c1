# A grown Python state that fitted failed its job at the next restore

- **Found by:** A tester (a model).
- **How it showed:** A state of 200 MiB ran on a worker of 2 GiB. After a kill or a `set` the job failed, as holding 712 MiB.
- **Cause:** Copies that kahn itself makes were charged as growth, and then tripled for headroom: the unpickler's buffers, which stayed in Python's heap, and a sample that was taken during a save or a restore.
- **Fix:** Python trims its heap after a restore, and is then measured afresh. A save is charged by the sample from before it.
- **Tests:** `tests/bugs/connectors/grown_python_state_fits_until_a_recovery.py`, also with `--set`.
