# `kahn reference` overwrote the real file of a sink with no `start`

- **Found by:** An earlier tester (a model); K19.
- **How it showed:** The real output was replaced, and the reference's file was empty.
- **Cause:** Only `start` tells a sink that a run is a reference.
- **Fix:** A sink that has its own `open` and `sync`, and no `start`, is refused before it fires.
- **Test:** `a_sink_that_cannot_tell_a_reference_run_never_fires_in_one` in `crates/network/tests/network/reference.rs`.

## It kept an earlier job's rows

- **How it showed:** A job of 4 tokens left 8 rows, with exit 0.
- **Fix:** A submission notes each sign that a user's sink will find earlier output: a file that a parameter names is not empty, or another job had the same sink. If a worker then finds that it has no `start`, the job fails before the sink has a permit.
  The client cannot find that out itself, since it would have to call `start`, which may delete.
- **Test:** `tests/bugs/operator/sink_without_start_keeps_an_earlier_jobs_rows.py`, and the control of `sink_without_start_keeps_a_removed_jobs_rows.py`.
- **A removed job:** The log now keeps a checksum of the kind and parameters of removed jobs' own sinks, and they are a sign too. The test is that second script.
  So that ordinary reruns go on, it is none if a parameter is a path with nothing there, or if the job is the very same. A `stop` of such a rerun leaves the earlier, equal rows beyond it.
- **Cost:** A sink that keys its rows, or whose unnamed place the user has cleared, needs an empty `start`.
- **What is left:** With no path among its parameters, and the earlier job in another store or removed by an earlier release, nothing that kahn can see differs from a first run. `sink_without_start_keeps_another_stores_rows.py` is expected to fail.
  Only refusing every such sink would close it, and that would break the first release's example, which has none.

## The check refused a sink that only read the file

- **Found by:** A model that read the check.
- **Cause:** Any named file that was not empty counted, be it a table or a password.
- **Fix:** It counts only if the worker has it open for writing once the sink has started, or it has changed by the sink's end.
- **Test:** `tests/bugs/operator/sink_without_start_is_refused_for_a_file_that_it_reads.py`.
- **Cost:** A sink that opens its file only later is failed after it has written, and not before.
