# Swapped antennas regained their weight when the array's level changed

**Found by** an independent tester (a model), as a regression of the fix for [a fading source](science-fading-source.md).

**How it showed.** Two of six antennas were swapped, and all levels changed by 7 to 15%. Up to 62% of the pair's data was then unflagged, and off by over 100%.

**Cause.** If the power had changed and the other antennas fitted a little worse than usual, `strays.rs` cleared every verdict, however gross. A swap beside a source that fades or lights up did the same.

**Fix.** The sky is also the same if half of the array fits the model scaled as the power is. Under another sky the limit is not dropped, but rises to three times the mean residual of the better half.

Both parts are needed. These are the shares of baselines that are wrong and have weight, in 100 simulated arrays of eight antennas with a swap:

| beside the swap | before | only the scaled model | only the higher limit (four times) | both |
| --- | --- | --- | --- | --- |
| level 0.93 | 11.5% | 0.1% | 0 | 0 |
| level 1.2 | 34% | 0 | 22% | 0 |
| a source fades to a third | 5.3% | 5.3% | 0 | 0 |
| an unlisted source of half the main flux lights up | 23% | 23% | 7.9% | 4.4% |

**Tests.** `science/swapped_antennas_regain_their_weight_when_the_level_falls` and `antennas_that_change_places_as_a_source_fades_lose_their_weight`.

**Cost.** While a swap keeps fits from being taken in, the gains cannot follow the level, so the sound antennas lose half or more of their weight too. They are then off by twice the change.
A change of the sky alone costs sound antennas up to 3% more of their weight among six, and 4% among four.

**Still open.** The last row, and four antennas, whose better half is one baseline: up to 11% are wrong there. `two_of_four_antennas_that_change_places_as_a_source_vanishes_lose_their_weight` is expected to fail.

**What failed.** A limit of twice the mean left 2.6% in the last row, but a mild change of the sky alone then took 8 to 16% of the weight of six or eight sound antennas.
Dividing the visibilities by the level, where the model should be multiplied, scaled their noise too, and missed a fall to 0.7.
