# `drain` took a reset connection for the worker's exit

- **Found by:** An independent tester (a model).
- **How it showed:** Its connection was reset while it waited for a checkpoint. It said that the worker had left, and exited 0, while that still ran its job.
- **Cause:** Every end of the connection but a timeout counted as the exit.
- **Fix:** It dials again and asks for the worker's id. The same worker is told to drain again. A refusal or another id means that it has gone, so a successor at its address is not drained. After a reset, 30 s with no answer is an error.
- **Test:** `tests/bugs/operator/drain_takes_a_reset_for_the_workers_exit.py`.
- **Limits:** A firewall that refuses new connections too looks like the exit (`operator/drain_takes_a_refusal_for_the_workers_exit`, expected to fail). So does an orderly close after which the address doesn't answer, since a container's address goes with its worker.
