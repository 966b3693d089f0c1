# Holders that had just started were taken to have lost their blocks

- **Found by:** CI, in `tests/bugs/live/late_holders_lose_gap_events.py`, which usually passed. A model traced it.
- **How it showed:** Holders came back 130 s after a spare. 3.2 s of saved zeros were in no event's `ranges`, nor in `gap_bytes`. An event said that no holder had those bytes, though all three did.
- **Cause:** After two minutes, blocks were [passed over](live-late-holders-lose-gap-events.md) if all their keepers answered and no status told their gaps. But a holder answers before it has read the station's epochs, and without those it tells no gaps. Nor does it tell those of its last round, whose release is on no disk, until the next epoch begins.
- **Fix:** A block is passed over only if the holders, asked for that epoch's seals, say that they don't have it. That answer needs only the disk. Stretches that the epoch itself makes gaps are waited for likewise.
- **Test:** The tests in `crates/ingest/src/array/gaps.rs`, with a holder that has just started.
- **Repeated:** Without the fix, the script's long trial failed 6 of 24 times on four busy cores, and 4 of 4 times with the holders' first read of the epochs delayed.
- **Cost:** The disks keep a job's later blocks for as long as such a block is held and not known to be released. Each separate run of lost blocks in an epoch is now waited for by itself, for two minutes unless it is given up.
- **Also seen:** Under heavy load `gap_bytes` can be more than the saved zeros, with or without this fix. A stopped stream can end after the last byte that the job reads, and gaps in between are counted if they are logged before it finishes. A `stop` that was paused now and then showed that once in six runs, with no power cut.
