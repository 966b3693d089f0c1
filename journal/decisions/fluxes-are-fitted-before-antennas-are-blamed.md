# Fluxes are fitted before antennas are blamed, and misfits are left out

**Problem.** [What doesn't fit has no weight](gains-are-flagged-at-a-fixed-tolerance.md), so a source that faded flagged the whole array. And two swapped antennas kept every fit from being taken in: after 100 s the sound ones had no weight either.

**Rule.** A spoilt fit gets a second hearing, in which every check applies as before.

- If other fluxes of the listed sources explain most antennas' baselines, the gains are judged against those. The antennas' own noise and a source that stays steady tell that from a change of all gains.
- If it has lasted 30 s, and most antennas still fit the model far better than the rest, those are solved without the rest.
- An antenna whose own misfit stands out, and leaves its baselines over 14% off, has no weight even if the fit is not spoilt.

The table has the share of sound antennas with weight, in 100 simulated arrays each.

| | antennas | before | now |
| --- | --- | --- | --- |
| the fainter source falls to a third, and two antennas change places | 6, 8, 16 | 4 to 18% | 92% or more |
| 200 s after two have changed places | 6, 8, 16, 48 | 11, 14, 23, 38% | 94, 99, 100, 100% |
| 500 s after | 6, 8, 16, 48 | 18, 19, 24, 50% | 93, 99, 100, 100% |

With 48 antennas, 0.15% of all baselines were half a flux off and had weight, and now none.

## What failed

- Asking the fluxes to do better than one common factor, and leaving out the antenna with the highest residual. Six antennas kept 75%.
- Counting only ignored fits towards the 30 s. A swap among six often leaves no usable fit at all, and they kept 77%.
- Leaving strays out however little they stood out. The four or five that fitted best then took an unlisted source for gains.
- Trusting the noise alone for the scale. Antennas that grew 25% more sensitive during a fade kept their weight, 56% off.
- Taking the spoilt fit in all the same, and bounding the gains by the other fluxes. The gains took up a mild fade, and 78% were beyond twice their bounds.
- Excusing a misfit whenever the power has changed, as d23b0ef did. That let [swapped cables pass](../bugs/science/science-swap-and-a-change-of-level.md).

Fits to the other fluxes are not taken in. The flux scale would then rest on the antennas' noise, which follows the sky's temperature. So a fade of over 100 s still costs the weight, as a night with no calibrator does.

## Still open

- If every listed source changes, the array is flagged. One brightening by 27% as another fades gives the very samples of antennas that grow 13% more sensitive as the second fades further, so no rule is right for both.
- An unlisted source that lights up leaves eight sound antennas 5% of their weight. It has no direction to fit a flux to.
- Four or five antennas are off by 2.4 stated errors beside an unlisted source, though within `gain_bounds`.

**Cost.** A spoilt integration takes up to two more fits. The NumPy model has none of these rules, and its nights don't reach them.
