# The gain solver

**The problem.** Each of 256 channels needs 1,200 complex gains from 720,600 baselines, every integration. They are fed back
into the samples, so one bit that depended on the CPU would change every later byte of the night.

**The method** (893ec73). Each round solves every antenna by least squares with the others held fixed, which is one pass over the
baselines and inverts no matrix. It solves for what is left after the applied gains, so each solution starts from an earlier one. Sums
run in eight fixed lanes, and there are always eight rounds. A solve takes [10 ms](observation-graph.md), so it is one firing. No other
solver was built into kahn.

## Why it rescales, and why eight rounds

Gains that are all too large give new ones that are too small by the same factor, so plain rounds swing for ever. The usual
remedy, as in StEFCal, is to average every second round with the one before. kahn scales each round to the geometric mean of
the two norms instead.

This comparison was made afterwards, in NumPy and `f64`, with no noise, on the positions and sources of seed 1. True amplitudes
are 0.8 to 1.2. Each figure is the root mean square error of the gains, in the worst of 20 draws.

| antennas | true phases within | plain, 8 rounds | averaged, 8 | rescaled, 4 | **rescaled, 8** | rescaled, 16 |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 36° | 0.16 | 3e-4 | 2e-3 | **2e-5** | 3e-9 |
| 48 | 36° | 0.10 | 6e-4 | 3e-3 | **5e-5** | 3e-8 |
| 1,200 | 36° | 0.077 | 1e-4 | 6e-4 | **1e-5** | 6e-9 |
| 12 | 180° | 1.9 | 6e-3 | 0.11 | **7e-4** | 4e-8 |
| 48 | 180° | 6.0 | 0.018 | 0.11 | **3e-3** | 2e-6 |
| 1,200 | 180° | 39 | 1.6 | 0.18 | **4e-3** | 2e-6 |

A real array starts with any phases. Eight rescaled rounds then come within half a percent, where four don't, and where eight averaged
ones fail at full size. With the three sources made equally strong, 48 antennas gave 2e-3, so no source need dominate.

## When it cannot solve

With fewer than three antennas the amplitudes are not determined, and a gain outside 1/16 to 16 is taken for a failure. Either way
the antenna keeps the gain that it had, so a dead one cannot poison the loop. Nothing else checks the fit: a wrong sky model gives wrong
gains, and they are applied. They are saved too, so visibilities can be divided by others later.
