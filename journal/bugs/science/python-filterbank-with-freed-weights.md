# `filterbank` failed once weights were freed

**Found by** an independent tester (a model).

**How it showed.** After `export --sink 'weights_*' --free` it wrote its files, and exited 2.

**Cause.** Its closing warning reads the weights, which it had begun to do for nights of df82f81 too. It also reads the gains and `rfi_log`.

**Fix.** It reports on the integrations whose weights and gains are still there, and says what it cannot tell. `calibrated()` still raises for the others.

**Test.** `science/filterbank_fails_once_weights_are_freed`.
