# kahn's trial firing killed a Python stage that kept to its `memory`

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A stage that peaks at 67 MiB "took 131.4 MiB".
- **Cause:** The trial made five copies of the tokens, whatever their size.
- **Fix:** Each check first looks at the interpreter's peak, and is left out unless it fits under `memory` twice over.
- **Test:** `tests/bugs/clients/trial_firing_breaks_python_memory.py`.
