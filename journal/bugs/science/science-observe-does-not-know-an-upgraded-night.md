# `observe` could neither mend nor repeat a night that df82f81 began

- **Found by:** An independent tester (a model).
- **How it showed:** After an upgrade, `observe --submit --mend` with the night's own options said that `weight_mask_0` has no input `2`. And `observe --reference --changes`, given its status, said that the kind `gain_solver` has no settings.
- **Cause:** `observe` builds today's network, while such a night keeps its old one. Only `submit` allowed for that. And a status did not tell which versions a job has, so the reference could not use their stand-ins.
- **Fix:** `client/src/earlier.rs` takes the later stages out of the network, for resuming, mending and the reference alike. A status has `kinds`, and the reference uses their stand-ins.
- **Tests:** `science/upgraded_night_cannot_be_mended` now also adds a tap, and `science/upgraded_night_has_no_reference` compares every sink with the reference's.
- **Limits:** The reference works out how far shorter recordings are padded as today's build does, which can differ from df82f81 in a night's last block.

Expected to fail, for what is left: `science/reference_pads_a_night_of_the_first_release_otherwise`.
