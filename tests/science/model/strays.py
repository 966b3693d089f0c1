"""Antennas that no gain makes fit the model."""

import numpy as np
from numpy.typing import NDArray

from .calibration import THERMAL, Complex, Fit, Sums, is_solved


@np.errstate(all="ignore")
def strays(
    sums: Sums, applied: Complex, quality: NDArray[np.void], own: Fit, last_misfit: float
) -> NDArray[np.bool_]:
    """Of one channel. `last_misfit` is from before this integration's fit, `own`."""
    gone, is_present = np.zeros(len(applied), bool), own.power > 0
    if not is_present.any() or np.median(own.misfit[is_present]) <= 4:
        return gone
    gains, stated = np.outer(applied, applied.conj()), quality["error"].astype(float) ** 2
    expected = sums.expected * abs(gains) ** 2
    usual = max(last_misfit, 1) if np.isfinite(last_misfit) else 1
    has = (expected > 0) & np.outer(is_solved(quality), is_solved(quality))
    squares = abs(sums.projected * gains.conj() - expected) ** 2 / expected
    residuals = squares / (usual * THERMAL + expected * np.add.outer(stated, stated))
    while (means := residuals.sum(axis=1, where=has) / has.sum(axis=1).clip(1)).max() > 4:
        gone[means.argmax()] = True
        has &= np.outer(~gone, ~gone)
    return gone
