# A drifting gain was further off than its stated error

**Found by** a model, while checking that the stated errors are true. It was read from the code.

**How it showed.** A gain is applied two integrations after it is solved, and keeps its weight until it is 20% off. Its error allowed only for a drift of 1% in 10 s.

**Cause.** Nothing measured the drift.

**Fix.** `lag.rs` keeps a running mean of the fits' distances from the estimate, and twice what is significant of it joins the error. At first noisy fits counted too, and chance then unsolved a good gain under a faint calibrator.

**Test.** `a_gain_that_drifts_is_within_its_stated_error_when_it_is_applied`.

**Cost.** A gain that drifts by over about 4% an integration is unsolved; a shorter integration follows it. Fits with errors of over 8% measure no drift.
