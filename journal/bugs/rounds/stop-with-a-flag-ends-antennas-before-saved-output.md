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

**Suggested fix.** With no position from a leader, end antennas only by the announced cut of `end_streams`, which lies after all that a reader
can have had, and level them to the furthest cut. Measuring again is not enough while a run with no leader may still read.

**Test.** `tests/bugs/rounds/stop_with_a_flag_ends_antennas_before_saved_output.py`, also with `--outage`.
