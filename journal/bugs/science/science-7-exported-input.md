# Exported input was replayed as simulated

**Found by** two independent testers (models).

**How it showed.** Files from `export --input --vdif`, played with the night's own array file, had `wideband = false`. A source read 1.31 of its flux. They also played at any `start`.

**Cause.** They were dated 2000-01-01, which is how generators' recordings were known.

**Fix.** They have the true time of their first sample. All of kahn's VDIF files now say `kahn sky` or `kahn sim` where EDV 1 has the recorder's name. An earlier version's files say neither, so
`--input` with an array file refuses them until `wideband` is stated, and notes that they have no date.

**Test.** `exported_input_is_played_as_real_and_at_its_time`, `vdif_that_may_be_real_or_simulated_needs_wideband`; `exported_input_replays_as_simulated.py` in `tests/bugs/science` and `tests/bugs/changes`.

**Cost.** Earlier `--record` files in VDIF need `wideband = false` beside an array file. An export that begins within a frame has zeros before its first sample.
