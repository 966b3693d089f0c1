# Given gains were replaced by worse ones

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** Gains that were 0.6% off gave way to ones 8% off, from a faint source. Only 80% of sound data kept its weight.

**Cause:** A given gain stood only while the solver knew nothing. Errors were never compared.

**Fix:** The solver starts from the given gains, as good estimates with an error of 2%, so its usual rules weigh each fit against them and notice a jump. [The first design](../../decisions/given-gains.md) rejected this because an estimate also has a power, which a table lacks; such an estimate now has no say where powers are compared.
Choosing between the given gain and the solved one afterwards was considered, and dropped: the solved gains have a common phase of their own, so a mixture is wrong.

**Test:** `tests/bugs/products/given_gains_are_replaced_by_worse_ones.py`: within 0.8%, and all has weight.

**Cost:** A tester (a model) saw gains that were 25% stale keep half their weight for six integrations, where they had for three; most of that was within `gain_bounds`.
The network says `prior`, so `observe` makes another network than 36bdd967 did, whose unfinished jobs resume on a worker or with `--mend`.

**A wrong guess:** that no such key was needed, since only the first firing differs. The same tester killed a night of 36bdd967 between its first integration and the next checkpoint, and its replay failed.
