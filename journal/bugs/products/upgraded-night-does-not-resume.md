# An upgraded night failed its replay, was refused, or was searched wrongly

**Found by:** testers (models), at 354aa458.

**How it showed:** A night of 36bdd967 failed if a bright wide pulse came after its last checkpoint. With two polarisations or given gains, its command needed `--mend`. That mend joined Q, U and V to the search at unequal positions, so blocks got other blocks' noise, and the last were not searched.

**Cause:** The RFI filter had changed with no key, and `observe` made only today's network.

**Fix:** [A night keeps its rules](../../decisions/nights-keep-their-rules.md), through mends too. A `baseline` of a user's own again has the one input that the manual gives it.

**Test:** `products/upgraded_night_keeps_its_rules`, `upkeep/upgrades_mend_pairs_a_beam_with_other_blocks_stokes`, and those in `observation/earlier.rs`.

**Cost:** Such a night has its release's faults until it ends.
