# A stage of over 95 kB could not join an observation

- **Found by:** An independent tester (a model).
- **How it showed:** `observation_network` raised `Argument list too long`.
- **Cause:** Its code was one argument of a command.
- **Fix:** It goes through a file, as `--own-stages @FILE`.
- **Test:** `tests/bugs/clients/stage_with_a_table_cannot_join_an_observation.py`.
