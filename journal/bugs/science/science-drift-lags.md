# A drifting gain was further off than its stated error

**Found by** a model, while checking that the stated errors are true. It was read from the code.

**How it showed.** A gain is applied two integrations after it is solved, and keeps its weight until it is 20% off. Its error allowed only for a drift of 1% in 10 s.

**Cause.** Nothing measured the drift.

**Fix.** [The drift is now followed](../regression/regression-drift-is-flagged.md). At first `lag.rs` kept a running mean of the fits' distances from the estimate, and twice what is significant of it joined the error. Noisy fits counted too, and chance then unsolved a good gain under a faint calibrator.

**Test.** `a_gain_that_drifts_is_within_its_stated_error_when_it_is_applied`.

**Cost.** That first fix flagged gains that drifted by over about 4% an integration.
