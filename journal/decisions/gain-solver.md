# The gain solver

**The problem.** Each of 256 channels needs 1,200 complex gains from 720,600 baselines, every integration. They are fed back
into the samples, so one bit that depended on the CPU would change every later byte of the night.

**The method** (893ec73). Each round solves every antenna by least squares with the others held fixed, which is one pass over the
baselines and inverts no matrix. It solves for what is left after the applied gains, so each solution starts from an earlier one. Sums
run in eight fixed lanes, and there are at least eight rounds. A solve takes [10 ms](observation-graph.md), so it is one firing. No other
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

Small arrays are another matter. Four antennas under two sources of nearly equal flux had not settled after eight rounds, so since 283c183 the rounds go on, by half steps, until the gains
change by under 1e-4. That scene now has errors of 4 to 5% of the flux, as a solver that runs 500 rounds does.

## Quality

At first any gain within 1/16 to 16 was applied. That left 1-bit recordings unsolved, let an antenna that hears the sky 20 dB too faintly bring a hundred times its noise into the beams, and applied
pure noise when the calibrator was faint. 283c183 gives each fit a variance, from the noise or from its residuals if they are larger. The residuals need no further pass over the baselines: at the optimum
they follow from one more sum. The stated errors are within 25% of the true ones for six antennas.

- **Estimates, not solutions.** Fits are averaged by their variances, with 1% of drift in 10 s, so a faint calibrator or a short integration gets there in time. At 120 seeded antennas the gains are as near the
  injected ones as before: 0.82 to 0.87% against 0.86 to 0.87%.
- **The common phase is matched to the known gains**, and then all are turned together. Before, it was chosen afresh from the antennas that were present, which left an absent one behind.
- **No weight is not the same as no data.** An antenna whose samples were zeroed could never be solved again. So its samples go on, and the solver zeroes its visibilities before they are saved.
- **A channel with no good gain keeps its weight**, like the first two integrations, and the products flag it. Otherwise a faint or set calibrator would blind the search.
- **A carrier in phase with the calibrator leaves no residual.** It shows in another way: the antennas seem to become louder and more sensitive at once, which no change of gain does.
- **Channel 0 stays in the beams.** I first zeroed it at the antenna, which left a column of zeros in every filterbank file and made ratios of beams undefined.

## Hindsight

At first the two integrations after a gain jumped kept their weights, and only the products flagged them: I had thought that weights could not be taken back. But the solver sees
the jump in the very integration that it spoils, and weights are small, so they can wait in a queue until it has spoken. The limit, 20% and five standard errors, is far from the seeded
sky's drift of 5%, and its bytes stay. A jump of 29° in one of six antennas costs it over 95% of its weight in those two.

The gain table first wrote each station's mask on a port of its own. That doubled its outputs, and the busiest of 600 workers rose from 1.27 to 1.35 times the mean in the placement
model. Forking the solutions that each station already gets costs nothing there.

## Long baselines

With antennas out to 2.7 km, fringes turned about once in an integration, the model did not know it, and a source of flux 0.5 read 1.81. Stopping fringes would take a phase centre and a delay for each antenna,
and serves one direction only. Instead the default integration is the longest that loses 2%, and the model has each baseline's loss to turning and to delay, so that any `--integration` gives right gains.
Their amplitudes are within 2% at 2.7 km, with 10 and with 48 blocks, and at 30 km.

The model's directions lacked nutation and aberration, and the gains took up the difference, which moved the sky by 20 arcseconds. Four terms of nutation and the Earth's orbit leave under one.
