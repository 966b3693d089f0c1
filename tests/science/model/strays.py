"""Antennas that no gain makes fit the model."""

import numpy as np
from numpy.typing import NDArray

from .calibration import THERMAL, Complex, Estimates, Fit, Sums, is_solved


@np.errstate(all="ignore")
def strays(
    sums: Sums, applied: Complex, quality: NDArray[np.void], own: Fit, before: Estimates, samples: int
) -> NDArray[np.bool_]:
    """Of one channel. `before` has not taken in this integration's fit, `own`."""
    none, is_present = np.zeros(len(applied), bool), own.power > 0
    if not is_present.any() or (misfit := np.median(own.misfit[is_present])) <= 4:
        return none
    gains, stated = np.outer(applied, applied.conj()), quality["error"].astype(float) ** 2
    expected = sums.expected * abs(gains) ** 2
    squares = abs(sums.projected * gains.conj() - expected) ** 2 / expected
    usual = max(before.misfit, 1) if np.isfinite(before.misfit) else 1
    residuals = squares / (usual * THERMAL + expected * np.add.outer(stated, stated))
    has = (expected > 0) & np.outer(is_solved(quality), is_solved(quality))
    judged = kept = np.asarray(has.any(axis=1))
    while True:
        counts = has & np.outer(kept, kept)
        means = residuals.sum(axis=1, where=counts) / counts.sum(axis=1).clip(1)
        if means.max() <= 4:
            break
        kept = kept & (np.arange(len(kept)) != means.argmax())
    both = is_present & before.is_known
    changed = abs(1 - before.power[both].sum() / own.power[both].sum()) > np.sqrt(misfit / samples) / 2
    is_same_sky = 2 * kept.sum() >= judged.sum() and residuals.sum(where=counts) <= 2 * counts.sum()
    return none if changed and not is_same_sky else judged & ~kept
