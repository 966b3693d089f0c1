# Fluxes are fitted before antennas are blamed

**Problem.** [What doesn't fit has no weight](gains-are-flagged-at-a-fixed-tolerance.md), so a source that faded flagged the whole array.

**Rule.** If other fluxes of the listed sources explain most antennas' baselines, the applied gains are judged against those, by the usual checks. The antennas' own noise, and a source that stays steady, tell that from a change of all gains.
Meanwhile no fit is taken in and no bound is stated, since those fluxes rest on the gains. So a fade of over 100 s still costs the weight, as a night with no calibrator does.

Where the fainter source falls to a third as two of 6 to 16 antennas change places, 91% or more of the sound ones keep their weight. That was 4 to 18%.

An antenna whose own misfit stands out, and leaves its baselines over 14% off, now has no weight even if the fit is not spoilt. After a swap among 48 antennas, 0.15% of all baselines were half a flux off and had weight.

## What failed

- **Solving the sound antennas without the strays,** once a fault had lasted 30 s. After a swap, 93 to 100% kept their weight, where 11 to 50% do. But a tester (a model) showed that the antennas that fit best then take an unlisted source for gains.
  Asking that the strays leave nine times more, and that the rest fit to 10%, cured those scripts. Two of 24 random nights with two troubles each still had more wrong gains with weight than before, so it was undone.
- Asking the fluxes to do better than one common factor, and leaving out the antenna with the highest residual. Six antennas kept 75%.
- Trusting the noise alone for the scale. Antennas that grew 25% more sensitive during a fade kept their weight, 56% off.
- Taking the spoilt fit in all the same, and bounding the gains by the other fluxes. The gains took up a mild fade, and 78% were beyond twice their bounds.
- Excusing a misfit whenever the power has changed, as d23b0ef did. That let [swapped cables pass](../bugs/science/science-swap-and-a-change-of-level.md).

## Still open

- If every listed source changes, the array is flagged. One brightening by 27% as another fades gives the very samples of antennas that grow 13% more sensitive as the second fades further, so no rule is right for both.
- An unlisted source that lights up leaves eight sound antennas 5% of their weight. It has no direction to fit a flux to.
- A mild or slow change of a flux, or an unlisted source, can still go into the gains, mostly within their bounds.
- Gains that an earlier swap has spoilt may keep their weight through a fade. In one of 20 random nights with troubles, 6% of the later baselines were over 14% off with weight, where 1% were before this rule.

**Cost.** A spoilt integration takes a fit of the fluxes, and one more of the gains. The NumPy model has neither rule, and its nights don't reach them.
