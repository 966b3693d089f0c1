# A stage with `eval` took its whole script along

- **Found by:** A new tester (a model), who was given the fix to break.
- **How it showed:** An unused `main` had the stage refused, or made the same script another network.
- **Cause:** Every function of the file was sent with one that used `eval`, `exec` or `globals`.
- **Fix:** Only `globals` counts, and only what the function's texts name or begin is sent. A name that `eval` lacks is an error, and so no wrong answer.
- **Test:** `tests/bugs/clients/eval_of_a_formula_sends_the_whole_script.py`.
