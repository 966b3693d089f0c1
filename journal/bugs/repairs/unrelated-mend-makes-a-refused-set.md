# An unrelated mend makes a refused `set`

- **Found by:** A model, by reading a change; then shown with a script.
- **How it showed:** A late `set gain=1` exited 2 with "nothing is changed". A mend that only added a generator and a sink then took the gain from 2 to 1, and said nothing. Since 47d5728b this also reaches a stage's processes whose first input is open. Before 94d26bbd the gain stayed.
- **Promise:** After a mend, a change stays with the processes of that name. The table of refusals does say that a value is put back if a late `set` has asked for it.
- **Cause:** The refused change stays in the log, and `is_put_back` takes it as the user's word at any later mend, whatever that changes.
- **Fix:** A value that the file has had all along is put back only by a mend with the job's own network and code, and no `--afresh`. Such a mend can be for nothing else.
- **Cost:** Putting a value back takes a mend of its own. Any other leaves the value that was set.
- **Test:** `tests/bugs/repairs/unrelated_mend_makes_a_refused_set.py`.
