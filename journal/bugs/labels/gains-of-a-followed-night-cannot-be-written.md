# The gains of a followed night cannot be written

**Found by:** a tester (a model), who tried that fix. It is right at 354aa458.

**How it showed:** After `follow --free`, `kahn-products gains results/raw FILE` exits 2 with "0 integrations are saved", though `raw/gains.bin` has them all. The store has only the last two by then, so no command writes the night's calfits.

**Promise:** "In place of a job's name, a path with a `/` names a freeing export's directory" (`docs/products.md`).

**Cause:** `write_calfits` now counts `Observation.integrations`, which needs the visibilities and weights. A follower's archive has neither. `blocks_of`, `middle_of` and the check of held gains need them too.

**Test:** `labels/gains_of_a_followed_night_cannot_be_written`.

**Fix:** Where there are no weights, the verdicts tell each integration's length, and a held gain's quality is its bound.

**Cost** (by reading, not timed). With held gains and no weights, `gains` also reads `gain_bounds`.
