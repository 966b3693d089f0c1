# A mend spliced in a replaced input file

Found by an independent tester (a model).

- **How it showed:** Found twice (also as clients 14). After a log was rotated, a mend of any process went on in the new file at the old offset.
- **Cause:** A mend pinned every file afresh.
- **Fix:** `Network::with_pins_of` keeps the old pin of each file that a process reads, and opens the file to check it. `--afresh` pins anew. Pins of code are still renewed.
- **Test:** `tests/bugs/changes/mend_splices_in_a_replaced_input_file.py` and `tests/bugs/clients/mend_splices_replaced_input.py`.
- **Cost:** A mend no longer takes in what was appended to a file since the job began.
