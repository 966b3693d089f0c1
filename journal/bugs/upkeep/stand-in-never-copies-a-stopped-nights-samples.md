# A worker that stands in for a holder never copies a stopped night's samples

- **Found by:** A tester (a model), from drains that exited 1 in another script.
- **How it showed:** A cancelled night kept 3 s of samples. One holder was killed, and an idle worker took its place. 12 s later that had copied nothing, and the loss of the other two holders lost the samples.
  With antennas still sending, it showed in 4 of 5 runs. In 4 of 6, the drain of a second holder exited 1: "keeps 30 blocks of samples that fewer than two other workers have, and nobody is copying them".
- **Promise:** "A new holder copies what jobs still need, at twice real time", after which the samples survive the loss of two more machines (docs/live.md).
- **Cause:** `Holder::run` (crates/journal/src/holder/mod.rs) starts `serve` for a station only when `has_new_station` is notified, and `change_shelf` notifies only if the shelf is new.
  A worker that does not listen to the station is first asked for `Drafts` with no term (`hear_next`), which makes the shelf through `State::shelf`, with no notice.
  So it acknowledges blocks, but neither copies the past nor watches the owner until `follow` next runs, at a change of the map's log.
  A running job changes that log often. A stopped one whose span is over does not. A `Seal` of an unconfirmed tail comes before `Drafts`, and hides the bug.
- **Fix:** Whatever makes a shelf notifies.
- **Test:** `upkeep/stand_in_never_copies_a_stopped_nights_samples`.
- **Cost** (by reading, not timed): Nothing beyond the copying that a stand-in always owed.
