# dawn left taps out, or failed on them

**Found by** an independent tester (a model).

**How it showed.** A tap called `beam_deviations` was in no product, with exit 0. One called `stage2` made `dawn` exit 2 after it had stopped the night.

**Cause.** Sinks were chosen by prefix, and passed to `export` as patterns in which only the last number was a `*`.

**Fix.** The manifest says exactly which sinks the products hold. All others are exported by name, a thousand at a time.

**Test.** `python/tests/test_dawn.py`, `tests/bugs/science/dawn_loses_taps.py`.
