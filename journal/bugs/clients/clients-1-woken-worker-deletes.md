# A woken worker deleted a finished job's file

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** With `replace = true`, the file became empty when a worker woke that had been paused before the `submit`.
- **Cause:** It obeyed an old plan, and sinks were started before the leader's go.
- **Fix:** A sink that may write outside the store is started `Fresh` only after the go. `write_file` also keeps a label beside
  its file, deletes only a file that has no label of its job, and refuses to start under the label of a later run.
- **Test:** `tests/bugs/clients/woken_worker_deletes_finished_file.py`.
- **What failed, and what is left:** A user's own sink is still told `Fresh` late if its worker is paused between saying that it
  is ready and reading the go. That is open. Starting restored sinks after the go too was dropped: a sink that waits out a
  temporary error would then flap between running and paused.
