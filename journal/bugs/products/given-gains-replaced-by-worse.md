# Given gains were replaced by worse ones

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** Gains that were 0.6% off gave way to ones 8% off, from a faint source. Only 80% of sound data kept its weight.

**Cause:** A given gain stood only while the solver knew nothing. Errors were never compared.

**Fix:** The solver starts from the given gains, as good estimates with an error of 2%, so its usual rules weigh each fit against them and notice a jump. [The first design](../../decisions/given-gains.md) rejected this because an estimate also has a power, which a table lacks; such an estimate now has no say where powers are compared.
Choosing between the given gain and the solved one afterwards was considered, and dropped: the solved gains have a common phase of their own, so a mixture is wrong.

**Test:** `tests/bugs/products/given_gains_are_replaced_by_worse_ones.py`: within 0.8%, and all has weight.

**Cost:** The state's layout is unchanged, and the estimates start in the first firing. So an unfinished job of 36bdd967 resumes with the same bytes, unless it has saved an integration and has no checkpoint after its first.
