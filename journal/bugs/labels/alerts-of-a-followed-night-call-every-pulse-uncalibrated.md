# The alerts of a followed night call every pulse uncalibrated

**Found by:** a tester (a model), who tried that fix. It is right at 354aa458.

**How it showed:** A pulse had `calibrated` true in the job's alerts and 1 in the follower's table. `kahn-products alerts results/raw` gave it `false`.

**Promise:** `calibrated` is "as at dawn; `null` if its integration's weights are freed" (`docs/products.md`).

**Cause:** A follower's archive has no weights, so `Observation.integrations` is 0. `marks_of` takes every integration of a finished job from that number on for one after the night's end, with no weight.

**Test:** `labels/alerts_of_a_followed_night_call_every_pulse_uncalibrated`.

**Fix:** Only weights and visibilities that have ended tell where the night does. Otherwise the alert has `null`.

**Cost** (by reading, not timed). Nothing in speed. Whoever reads alerts must allow for `null`.
