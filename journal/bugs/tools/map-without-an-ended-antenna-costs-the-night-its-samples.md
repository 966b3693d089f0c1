# A map without an antenna that a job has done with costs the night its samples

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** A side job took 2 s of an antenna through a `slice`, and went on with other work. `kahn map` then accepted a map without that antenna, since no job needed it.
  From then on the disks kept every sample of every antenna, with `kept_for: side`. They filled, and a night on the other antennas got gaps, though every packet came.
  After two minutes the side job got a `lost` event of 4,611,686,018,427,107,903 bytes, "the job had read it", and the disks were freed.
- **Promise:** "A job keeps no samples beyond its end", and antennas that send to three workers "lose no frame that a listener heard" (docs/promises.md). A disk needs room for "a minute at least" (docs/live.md).
- **Cause:** `set_map` (crates/ingest/src/array/mod.rs) protects only jobs with a `needed` offset. But `Bound::kept` (array/map.rs) also claims all blocks from `logged.to` on, for every station, and a stream with no length has no end until its job finishes.
  The dropped station releases nothing more, so `logged.to` stands still until `GIVE_UP_AFTER` (array/service/gaps.rs).
  By reading, after a map with another sample rate it stands still for as long as the job is unfinished: `log_gaps_as` has no way on for a binding with no length.
- **Fix:** `set_map` first ends the streams of every job that needs no more samples, and that the new map does not fit.
- **Test:** `tests/bugs/tools/map_without_an_ended_antenna_costs_the_night_its_samples.py`. With `--long`, its disks hold over a minute.
