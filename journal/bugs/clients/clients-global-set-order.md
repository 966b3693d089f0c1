# A global set had another order on workers

- **Found by:** An independent tester (a model).
- **How it showed:** `zip(BASELINES, LENGTHS)` paired them wrongly, with exit 0.
- **Cause:** A stage's sets were sorted, so that it is packed alike each time.
- **Fix:** A set whose hashes are the same in every run is packed with its table, if it would otherwise come out in another order. That includes texts in the file that a network names, which is run with the workers' seed.
- **Test:** `tests/bugs/clients/global_set_changes_its_order_on_workers.py`.
- **What is left:** A script has random hashes for texts, so their order cannot be made on a worker, and would make another network at each run. Refusing every set of texts would refuse good stages. `test_a_set_of_texts_lines_up_with_what_the_script_made_from_it` is expected to fail.
- **A second look (a model):** The script's order could travel apart from the job's identity, but no order is right for every script. Let a stage write one value for each item of the set, and run the script twice.
  The second run resumes the job, or makes its reference, with another order. A script that labels the values by going through the set needs that new order, and what is saved has the old one. One that doesn't needs the old order, and both send the same stage.
  Refusing needs to know that the order matters, but `sorted(names)` and `zip(names, lengths)` ask the same of the set. This is an argument only; nothing was built.
