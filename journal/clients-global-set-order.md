# A global set had another order on workers

- **Found by:** An independent tester (a model).
- **How it showed:** `zip(BASELINES, LENGTHS)` paired them wrongly, with exit 0.
- **Cause:** A stage's sets were sorted, so that it is packed alike each time.
- **Fix:** A set whose hashes are the same in every run is packed with its table, if it would otherwise come out in another order. That includes texts in the file that a network names, which is run with the workers' seed.
- **Test:** `tests/bugs/clients/global_set_changes_its_order_on_workers.py`.
- **What is left:** A script has random hashes for texts, so their order cannot be made on a worker, and would make another network at each run. Refusing every set of texts would refuse good stages. `test_a_set_of_texts_lines_up_with_what_the_script_made_from_it` is expected to fail.
