# A Python stage's ports were sorted by name

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** `fire(state, signal, background)` got its inputs swapped: 10 - 3 was saved as -7, and `Trial` and `reference`
  agreed.
- **Cause:** cloudpickle sorts a class's attributes, and ports were numbered from the unpickled class.
- **Fix:** The packer puts the ports back in their declared order, among the places that ports have. A class whose ports were
  already sorted packs to the same text as before, so its job still resumes. A `fire` whose parameters name the inputs in another
  order is refused, in stored jobs too, which thus fail by name instead of going on swapped.
- **Test:** `tests/bugs/clients/python_ports_sorted_by_name.py`, and two tests in `python/tests/test_states.py`.
- **What failed, and what is left:** A counter in `Port.__init__` was dropped: a notebook that defines the class twice would make
  two different jobs. A stored job whose `fire` uses other names than the ports' cannot be told from a right one, since the order
  is not in its code. It goes on as it was wired, and submitting it again is refused as a different network.
