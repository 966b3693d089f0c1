# A stop with a flag ends antennas before saved output

**Found by** a model, by reading `stop`, and shown on the release build. 36bdd967 does not have it.

**How it showed.** `kahn stop --fill-gaps` was run on a night that was replaying, or that had a silent worker. The night was then
cancelled, or all its workers died. With 2,150,000 bytes saved, the antenna's `durable` fell to 1,000,000 and it had `ended`. The next run
failed for good, as not deterministic. A branch that was behind never got the released samples.

**The promise.** A stopped job saves exactly what the network gives with its sources ended at the logged positions, whichever workers
die meanwhile. It takes back no saved output and no acknowledged input.

**Cause.** With `--fill-gaps` or `--end-short`, and a job that is halted or has no leader, `Client::end_streams` takes `level_lengths` for
the position. That is how far the streams were when the stop was asked for. Feeders keep to it, but antennas do not, and the job reads and saves
on until the leader holds its sources, which waits for replays and for every worker's survey. `Array::end` then shortens the binding, though
"no source may have read beyond `length`".

**Fix.** A job with antennas has its streams ended only at a position that a leader has logged. If a leader comes just after `stop` has found none,
`stop` now waits for that position and ends them there. Measuring again would not do, since a run with no leader may still read.

**Cost.** If such a job is not running and an antenna is short, the flag must be given again once it runs. `stop` says so.

**Test.** `tests/bugs/rounds/stop_with_a_flag_ends_antennas_before_saved_output.py`, also with `--outage`.
