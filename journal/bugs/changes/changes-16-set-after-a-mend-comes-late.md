# After a mend, `set` came far too late

Found by an independent tester (a model).

- **How it showed:** A process at token 1,100 got a change from token 109,901 on. In lockstep, a new branch got it as much later as the job was old.
- **Cause:** The logged bound was kept in the old numbering; and a new channel was numbered from 0.
- **Fix:** A renumbered process loses its bound. In lockstep, a new branch counts on from where it leaves the rest.
- **Test:** `tests/bugs/changes/set_after_a_mend_comes_too_late.py`.

An added process therefore counts its stream's tokens, and not its own. A tester (a model) saw that the manual said otherwise, and it was the manual that was wrong:
`tests/bugs/changes/set_of_an_added_process_is_where_it_says.py`.
