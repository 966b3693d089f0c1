# A capture that is cut off from S3 stops filling its peer's misses

**Found by** a tester (a model).

**How it showed.** S3 refused one capture's puts for longer than its `--memory` lasts, which by default is 35 s of 12 antennas. The other took over, and the journal stayed within a second of the sky.
From then on, every packet that the other missed was a gap, though the first heard it in time and answered its peer. The first said that its memory was "full of samples that wait for the journal", which had all of them.

**Promise.** "Each capture gets the packets that it missed from the other" (`docs/live.md`). The store was not down, and nothing waited for it.

**Cause.** Read, and it fits the warning. `Recorder::run` calls `release` only between commits, and `Writer::stage` repeats its put without end. So the capture never learns how far the journal has come, though it can read the log.
`Held::keep` then drops the newest frames. A capture that cannot read the log either fills up in the same way.

**Suggested fix.** Follow the log and release frames beside a commit, and give a batch up once the journal has passed it. For a capture that is cut off from etcd too, let a peer's questions say how far the journal has come.

**Test.** `uses/capture_cut_off_from_s3_stops_filling_its_peers_misses`, expected to fail.
