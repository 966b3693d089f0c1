# A WCS whose PC is the identity takes its CROTA or CD

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** A header had `PC` as the identity and a `CROTA2` of 20. The job finished with positions 0.35 degrees from the script's, with no fault. In one Python, the same happens in a restored state and with `CD` for `CROTA`, and a cube whose `CD` covers only the sky cannot be sent or saved (singular matrix). 36bdd967 runs it rightly.
- **Promise:** A stage's attributes travel with it, and a `WCS` behaves as before (docs/python-stages.md).
- **Cause:** `wcs.fill` reads a header that leaves out an identity `PC`. `has_pc()` is true of a WCS with no matrix, so `_write` skips `pc` as unchanged. It then sets `crota` or `cd`, which becomes the only matrix.
- **Fix:** `pc` is always written if the original has it beside another matrix.
- **Tests:** `tests/bugs/states/wcs_with_a_unit_pc_takes_its_other_matrix.py`, and `test_an_identity_goes_on_overriding_the_other_matrices_of_a_wcs`.
