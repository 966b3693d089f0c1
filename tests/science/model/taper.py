"""Weighing down the baselines that see what the sky model lacks, among under 12 antennas."""

from dataclasses import replace

import numpy as np

from .calibration import THERMAL, Complex, Real, Sums


def tapered(sums: Sums, applied: Complex, positions: Real, priors: Real, usual_misfit: float) -> Sums:
    assert len(positions) < 12, "the model does not weigh down outliers"
    if not sums.expected.any():
        return sums
    squares = np.square(positions[:, None] - positions).sum(axis=-1).astype(np.float32) + np.float32(1 / 256)
    cells = squares.view(np.int32) >> 21
    result, floor = _weigh(sums, applied, cells)
    fits = 1
    if floor > 4 * usual_misfit:
        (result, _), fits = _weigh(sums, 0 * applied, cells), 3
    for _ in range(fits):
        result, _ = _weigh(sums, result.settle(applied, priors)[0] * applied, cells)
    return result


@np.errstate(all="ignore")
def _weigh(sums: Sums, gains: Complex, cells: np.typing.NDArray[np.int32]) -> tuple[Sums, float]:
    is_there, products = sums.expected > 0, np.outer(gains, gains.conj())
    residuals = abs(sums.projected - sums.expected * products) ** 2 / sums.expected / THERMAL
    fractions, exponents = np.frexp(residuals + 1e-3)
    logarithms = exponents + 2 * fractions - 2 + 0.057 + 0.833

    lengths, wanted, edges = np.sort(cells[np.tril(is_there)]), len(gains), []
    while len(lengths) >= 2 * wanted and np.count_nonzero(lengths > lengths[wanted - 1]) >= wanted:
        edges.append(lengths[wanted - 1])
        lengths, wanted = lengths[lengths > edges[-1]], wanted + wanted // 4
    rings = np.searchsorted(edges, cells)
    counts = np.bincount(rings[np.tril(is_there)])
    levels = 2 ** (np.bincount(rings[is_there], logarithms[is_there]) / (2 * counts))
    levels = np.minimum.accumulate(levels.clip(1))
    floor = levels[-1]
    beyond = (levels * 2 ** (-4.6 / np.sqrt(counts)) - floor).clip(0)[rings]

    kept = is_there * floor / (floor + 6 * beyond)
    weights = kept * sums.expected
    terms = (kept * (1 + beyond / floor)).sum(axis=1)
    return replace(
        sums,
        projected=kept * sums.projected,
        expected=weights,
        squares=np.nansum(kept * abs(sums.projected) ** 2 / sums.expected, axis=1),
        terms=terms.clip(sums.terms.clip(max=3)),
        lost=floor * weights * (1 - kept),
    ), floor
