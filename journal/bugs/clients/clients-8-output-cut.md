# A command's output was cut when its first process exited

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** `tee >(sort -n)` saved 0 bytes of 706,675, with exit 0.
- **Cause:** The watcher killed the group as soon as the program had ended.
- **Fix:** A command's processes are killed only once its output has ended.
- **Test:** `tests/bugs/clients/command_output_cut_at_exit.py`.
- **What failed, and what is left:** A command that leaves a daemon with its output open now hangs, as in a shell, until it is
  cancelled.
