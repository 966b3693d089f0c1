# A stage with a half-filled `np.empty` buffer was called unrepeatable

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** Its two trial states differed in bytes that nothing had written.
- **Cause:** The workers' trial had been made to compare states as well as tokens.
- **Fix:** That is undone. A restored state is still compared with the saved one.
- **Test:** `tests/bugs/clients/half_filled_buffer_is_called_unrepeatable.py`.
- **What failed, and what is left:** So a field outside the state that reaches the output only later is still found only by a
  replay (K17).
