# How closely an independent model can check the observation

**Problem.** The product's filter bank is 16-bit fixed point, and thresholds and requantization follow it. A model in
floating point therefore differs in some 8-bit samples, and a loose limit on the sums would hide small mistakes: a wrong
rounding, a solver round too few, an event cut a block late.

| Model | Against the product (12 antennas, 14 blocks, integrations of 3) |
| --- | --- |
| `f64` filter bank, its own gains | No weight of 43,008 differs. Visibilities differ by 0.05% of an autocorrelation at first, and 0.12% once solved gains apply; gains by 0.2%; beams by 0.7% (all root mean square) |
| The documented fixed-point steps, applying the product's saved gains | Weights, events, visibilities and beams are equal. Gains differ by at most 4.8e-7 |

Both are kept. The second finds small mistakes. The first shows that the fixed-point steps compute the formula (their error
is 1.34 in each part, on noise of about 228), and closes the calibration loop without the product's help.

The second applies the product's gains because the solver's order of summation is not documented, and a last-bit difference
in a gain would move a few samples by a step. Each solution is still checked, so the whole loop is, by induction.

The model was written from `docs/observation.md` and the kernels' documentation. It disagreed in one field:
`verdict_blocks` was 28 where the page gave 29. The page had a peak known after 19 blocks and candidates of up to 38; the
product has 18 and 39. The full-length verdict is 57 either way, so only a candidate that closes early showed it.

Six planted differences in the model each failed at least one test: seven solver rounds, a lag of three integrations, a
kurtosis limit of 1.3, events of 96 blocks, a clip at 11, and a sky that turns backwards.
