# The check of arrays outside a state failed healthy stages

- **Found by:** A new tester (a model), who was given the fix to break.
- **How it showed:** An astropy `Quantity` raised an error, and a mapped table of 600 MiB was paged in until the job failed for memory.
- **Cause:** The sample called the subclass's own methods, and strode over the whole array.
- **Fix:** It takes the start of the plain array, and leaves out those that cannot be written.
- **Test:** `tests/bugs/clients/astropy_quantity_outside_the_state_fails_a_stage.py` and `mapped_table_is_read_in_by_the_trials.py`.
