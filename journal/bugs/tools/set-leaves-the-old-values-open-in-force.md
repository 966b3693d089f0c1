# A `set` leaves in force what `open` did with the old value

- **Found by:** A tester (a model), by reading; then shown with a script. 36bdd967 does not have it.
- **How it showed:** A Python stage's `open` hands its time zone to the C library. `kahn set` changed the zone and exited 0, and the job finished with every hour in the old zone.
  A table in a mapped scratch file stayed old too. After a kill the output can change to the new value. A stage that gets trial firings fails as not deterministic instead.
- **Promise:** A setting changes at its position, and every replay agrees (docs/changes.md).
- **Cause:** If the state names any constant, `Instance._with_own_constants` calls `open` with the old values after it has been called with the new ones.
- **Suggested fix:** Have the new values' `open` be the last. Open no second instance for constants that `open` did not make.
- **Test:** `tests/bugs/tools/set_leaves_the_old_values_open_in_force.py`.
