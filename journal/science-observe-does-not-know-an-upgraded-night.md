# `observe` can neither mend nor repeat a night that df82f81 began (open)

- **Found by:** An independent tester (a model).
- **How it showed:** After an upgrade, `observe --submit --mend` with the night's own options says that `weight_mask_0` has no input `2`. And `observe --reference --changes`, given its status, says that the kind `gain_solver` has no settings. The night itself goes on.
- **Cause:** Not traced. `observe` builds today's network, while such a night keeps its old one, and has `upgraded` changes that only the stand-ins of old kinds know.
- **Fix:** None has been tried.
- **Tests:** `tests/bugs/science/upgraded_night_cannot_be_mended.py` and `upgraded_night_has_no_reference.py`, which are expected to fail.
