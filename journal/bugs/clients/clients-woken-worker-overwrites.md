# A worker that woke, or was cut off, went on writing a finished file

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** Old values replaced 295 of 400 after a `set`, and 8,000 were added after a `stop`.
- **Cause:** Nothing fenced the old run's descriptor.
- **Fix:** Each run replaces the label. A write first notes its end in the run's own label and then checks that this is still in
  place, while a new run first replaces the label and then reads the old note. So a write that is under way lies within what the
  new run must repeat before any change.
- **Test:** `tests/bugs/clients/woken_worker_overwrites_finished_file.py`,
  `tests/bugs/clients/cut_off_worker_overwrites_its_file.py`.
- **What failed, and what is left:** A lock round each write would let a paused worker hold the job up for ever, and a lease
  leaves the write that was about to happen. The cost is four more system calls for each token.
