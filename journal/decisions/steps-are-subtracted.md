# Steps in a beam are subtracted, and not erased

**Problem.** Rises of 3% in a beam's level hid pulses of 15 σ. They are too small for [the test of one edge](a-baseline-stops-at-steps.md), so each was an event, and the verifier erased it with all that crossed it.

The loss was wider than that. I fed the search's stages simulated beams, with 40 pulses of 11 to 15 σ, 10 to 200 ms and measures of 20 to 300. With the seeded sky's three fluxes in the side lobes of an array of 1 km,
every channel steps differently, and it found none.

**Rule.** A change of level is measured in the beam and subtracted, so that a pulse keeps what lies on top of it.

- Where steps keep coming, the baseline does that. Changes across blocks' edges are compared with those across their middles, which noise and pulses move as much. That tells how finely the band steps, and each such part takes its own level.
  The verifier is told the parts, because their levels have taken noise too.
- A lone step is still an event, as only a fit can tell it from a wide pulse. The verifier subtracts its mean at each time. What is stronger than the noise is still erased, for its own noise and its spectrum would be left.

## Options

Pulses found of 40, and false ones in brackets. None of the losers was committed: the weights were divided out in NumPy, and the others are the rule with a part left out.

| antennas, share of blocks lost, sky | before | divide by the antennas present | always the band's own level | subtract events | own levels when restless | both | **both, and the noise corrected** |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no loss | 40 | 40 | 33 | 40 | 40 | 40 | 40 |
| rises of 3% in 8% | 36 | | | | 37 | 40 | 40 |
| rises of 3% in 30% | 21 | 21 | 36 | 37 | 36 | 38 | 39 |
| 32, 3%, empty | 30 | 40 | 36 | 38 | 38 | 38 | 39 |
| 1,200, 10%, empty | 30 | 40 | 33 | 34 | 33 | 34 | 34 |
| 48, 20%, noises 30% apart | 34 | 25 | 38 | 39 | 39 | 39 | 39 |
| 300, 20%, a source in the beam | 32 | 23 | 38 | 37 | 38 | 38 | 39 |
| 48, 20%, side lobes, 30 m | 31 (7) | 30 (8) | 37 (4) | 36 (9) | 36 | 36 | 37 |
| 48, 20%, side lobes, 1 km | 0 (15) | 0 (6) | 2 (36) | 8 (33) | 24 | 24 | 28 |
| 4, 20%, side lobes, 1 km | 10 (9) | | | | 24 | 25 | 32 |

**Dividing by the weights was the first guess,** since the pipeline knows them. It is perfect for equal antennas under an empty sky, and no help otherwise: a source's power depends on which antennas are missing.
It even harms, by turning steps that the baseline saw into ones that it doesn't. On top of the rule it would gain the widest faint pulses under an empty sky, for a new path through three stages. I did not build that.

Also tried:

- Deleting the test of one edge, with only the subtraction of events in its place. Four antennas that lose 40% fell from 39 to 20.
- Counting the steps that it finds as quiet edges. 48 antennas that lose 40% then logged 51 events, against 7 when they are left out of the mean.
- Fitting with the corrected ratio, and not only judging by it. It found 3 more of 1,600 pulses, for much more work in each fit.
- Half the limit for restlessness. It found no more.

## Checked on other seeds

19 simulated lossy beams: 691 of 760 found, from 521, and 3 false pulses (all doubtful), from 53. Of the 69 missed, 63 have at most 9.5 σ once their blocks' levels are unknown, and the strongest has 11.5.

From voltages with real gaps, with nine pulses of 3 to 50 ms in each, eight of them of about 14 σ:

| antennas, share lost, sky | before | after |
| --- | --- | --- |
| 9, 15%, side lobes | 2 (3) | 9 |
| 27, 5%, empty | 7 | 9 |
| 35, 10%, side lobes | 5 (2) | 9 |
| 52, 2%, a source in the beam | 4 | 9 |

The manual's table for 300 pulses without gaps is unchanged. One [frozen night](the-seeded-sky-is-frozen.md) changed, as it had lost its pulse in this way.

## Cost

In a restless beam a wide pulse keeps only [part of its ratio](../../docs/observation.md#what-the-search-finds). A few steps make all 13 blocks restless, so two of the 19 beams, with rare gaps, found one pulse fewer than before.
A bright pulse may read lower: 300 σ for 483 in one case. The baseline sums each block once more, and takes two more medians.
