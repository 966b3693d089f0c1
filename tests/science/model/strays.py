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
    usual = max(before.misfit, 1) if np.isfinite(before.misfit) else 1
    has = (expected > 0) & np.outer(is_solved(quality), is_solved(quality))
    judged = np.asarray(has.any(axis=1))

    def thinned(level: float, limit: float, fewest: int = 0) -> tuple[NDArray[np.bool_], float]:
        """Those that stay, and the mean over their baselines."""
        squares = abs(sums.projected * gains.conj() - level * expected) ** 2 / expected
        residuals = squares / (usual * THERMAL + level**2 * expected * np.add.outer(stated, stated))
        kept = judged
        while True:
            counts = has & np.outer(kept, kept)
            means = residuals.sum(axis=1, where=counts) / counts.sum(axis=1).clip(1)
            if means.max() <= limit or kept.sum() <= fewest:
                return kept, residuals.sum(where=counts) / max(counts.sum(), 1)
            kept = kept & (np.arange(len(kept)) != means.argmax())

    def is_same_sky(level: float) -> bool:
        kept, mean = thinned(level, 4)
        return bool(2 * kept.sum() >= judged.sum() and mean <= 2)

    both, limit = is_present & before.is_known, 4.0
    level = own.power[both].sum() / before.power[both].sum()
    if abs(1 - 1 / level) > np.sqrt(misfit / samples) / 2 and not is_same_sky(1) and not is_same_sky(level):
        limit = max(limit, 3 * thinned(1, 0, (int(judged.sum()) + 1) // 2)[1])
    return judged & ~thinned(1, limit)[0]
