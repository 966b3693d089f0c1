# A producer that crashes within a script ends its stream for good

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** In `sh night.sh | kahn feed JOB SOURCE`, the script ran a producer and then printed a remark. The producer got SIGKILL. `feed` had seen it, but ended the stream and exited 0, and the rest was refused.
- **Promise:** `feed` leaves the stream open and exits 1 "for a writer that it has seen, and that then crashes or gets SIGKILL" (docs/live.md).
- **Cause:** Since 84ea0715, `Writers::casualty` (crates/external/src/writers.rs) excuses any writer whose parent exits 0. A script without `set -e` exits as its last command does.
- **Test:** `tests/bugs/chores/producer_that_crashes_in_a_script_ends_its_stream.py`.
- **Fix:** No writer is excused, which undoes that part of 84ea0715. Who wrote a pipe's bytes cannot be learnt: `/proc/PID/io` counts a write only once it has returned, and is gone with its process.
- **Cost:** [A script that ends its own helper with SIGKILL](../restores/killed-bystander-keeps-a-whole-stream-open.md) leaves its stream open again, with exit 1. That loses nothing, and a second `feed` ends it.
