# A stage whose first state held one of its methods was refused

- **Found by:** An independent tester (a model).
- **How it showed:** `state.step = self.idle` gave "cannot pickle '_contextvars.Context' object".
- **Cause:** The measure for the default `state_bytes` followed the method to the stage's ports, and on to kahn's own instance, which had gained its settings.
- **Fix:** The measure stops there. An earlier job resumes with [its own default](../operator/operator-imports-make-another-stage.md).
- **Test:** `tests/bugs/operator/stage_whose_state_holds_its_method_is_refused.py`.
