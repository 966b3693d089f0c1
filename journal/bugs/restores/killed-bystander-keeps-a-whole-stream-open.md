# A killed process that wrote nothing keeps a whole stream open

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A script piped all its output to `feed`, and exited 0. On the way it had ended its own background `sleep` with `kill -9`.
  `feed` said that this process "wrote the input" and had failed, exited 1 and left the stream open, so the job never finished. With 354aa458 the stream ends.
- **Promise:** `feed` ends the stream at the end of its input, unless a writer crashes (docs/live.md).
- **Cause:** `Writers::casualty` (crates/external/src/writers.rs) counts any process that had inherited the pipe, even if its parent held the pipe too, outlived it and exited 0.
- **Tried, and undone:** A writer that exits 0 answered for its children. That [ended a crashed producer's stream for good](../chores/producer-that-crashes-in-a-script-ends-its-stream.md), which is worse. So this is open.
- **Test:** `tests/bugs/restores/killed_bystander_keeps_a_whole_stream_open.py`, expected to fail.
