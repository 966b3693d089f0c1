# A `start` that took a matrix's logarithm was refused as random

**Found by** a tester (a model) who was asked to break the check of seeds, which had caused it. No release has it.

**How it showed.** `scipy.linalg.logm` in `start` got the stage refused.

**Cause.** It draws from NumPy's global generator with no effect on its result, and any draw was refused.

**Fix.** The stage is refused if any of 32 more starts gives another state.

**Test.** `clients/start_that_takes_a_matrix_logarithm_is_refused`.
