# A healthy stage was killed for memory that it only borrowed

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** `cat` "took 138.2 MiB", and a Python stage that called `subprocess` counted twice.
- **Cause:** A child made by `vfork` shows its parent's memory until it executes.
- **Fix:** A process that has not executed, and whose sizes are its parent's, counts for nothing. A sum that kills is taken twice.
- **Test:** `tests/bugs/clients/command_charged_workers_memory.py`, `tests/bugs/clients/python_charged_twice_for_subprocess.py`.
