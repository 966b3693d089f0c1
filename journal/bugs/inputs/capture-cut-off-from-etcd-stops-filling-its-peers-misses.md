# A capture that is cut off from etcd stops filling its peer's misses

**Found by** a tester (a model).

**How it showed.** One of two captures was cut off from etcd for longer than its `--memory` lasts. The other journalled on, and missed every tenth packet.
Once the first's memory was full, each of those was a gap, though the first heard it in time and answered its peer.

**Promise.** "Each capture gets the packets that it missed from the other" (`docs/live.md`). [An earlier bug](../uses/capture-cut-off-from-s3-stops-filling-its-peers-misses.md) left this case, and `docs/known-issues.md` lacks it.

**Cause.** `Recorder` in `crates/ingest/src/capture/recorder.rs` learns how far the journal has come only from the log. So the capture keeps frames that are journalled, and `Held::keep` drops the newest.
The peer knows that position, and its `Question` does not carry it.

**Test.** `inputs/capture_cut_off_from_etcd_stops_filling_its_peers_misses`.

Open.
