"""Judges the gains of a night whose manifest has version 1. Its weights may cover gains that were unsolved or had jumped."""

import numpy as np
from numpy.typing import NDArray

from .manifest import GAIN_QUALITY, SOLUTION_DELAY, Manifest, is_solved

GAIN_JUMP = 0.2
"""An applied gain was wrong if the integration's own solution differs from it by this share, and by five errors."""

HINDSIGHT_SECONDS, HINDSIGHT_BYTES = 600, 32 << 20
"""How far ahead, at most, the fits that bear a gain out are looked for: two of the solver's longest sums."""


def reach(manifest: Manifest) -> int:
    """How many later integrations' solutions `held` can use."""
    seconds = manifest.integration_blocks * manifest.block_seconds
    row_bytes = manifest.inputs * manifest.channels * GAIN_QUALITY.itemsize
    return min(int(HINDSIGHT_SECONDS / seconds), HINDSIGHT_BYTES // row_bytes)


def held(
    manifest: Manifest, gains: NDArray[np.complex64], qualities: NDArray[np.void], count: int
) -> NDArray[np.bool_]:
    """For each of the first `count` solutions, whether it was solved, and still held when it was applied."""
    result = np.ones(gains[:count].shape, bool)
    for polarisation in range(manifest.polarisations):
        own = np.s_[:, polarisation :: manifest.polarisations]
        for judges in _judges(gains[own], qualities["error"][own], count, reach(manifest)):
            result[own] &= _held(gains[own], qualities[own], judges)
    return result


def _judges(
    gains: NDArray[np.complex64], errors: NDArray[np.float32], count: int, reach: int
) -> list[NDArray[np.intp]]:
    """The solutions that judge each of the first `count` gains, starting with that of the integration it was applied to.

    While the solver adds up a faint calibrator it repeats its last gain, which bears nothing out. Then the next fit
    judges too, and the one after, since the first may straddle a jump.
    """
    is_repeat = np.zeros(gains.shape, bool)
    is_repeat[1:] = (errors[1:] > errors[:-1]) & np.isclose(abs(gains[1:]), abs(gains[:-1]), 1e-5, 0)
    numbers, end = np.broadcast_to(np.arange(len(gains))[:, None, None], gains.shape), len(gains)
    rows = slice(SOLUTION_DELAY, SOLUTION_DELAY + count)
    own, is_summed = numbers[rows], is_repeat[rows] | is_repeat[rows.start - 1 : rows.stop - 1]
    if not is_summed.any():
        return [own]
    next_fit = np.full((end + 2, *gains.shape[1:]), end)
    next_fit[:end] = np.minimum.accumulate(np.where(is_repeat, end, numbers)[::-1])[::-1]
    fits = next_fit[rows], np.take_along_axis(next_fit, next_fit[rows] + 1, axis=0)
    return [own, *(np.where(is_summed & (fit < end) & (fit <= own + reach), fit, own) for fit in fits)]


def _held(
    gains: NDArray[np.complex64], qualities: NDArray[np.void], judges: NDArray[np.intp]
) -> NDArray[np.bool_]:
    """For each of the first solutions: whether the one that judges it bore it out."""
    applied = slice(len(judges))
    own_errors = np.take_along_axis(qualities["error"], judges, axis=0)
    both = np.isfinite(qualities["error"][applied]) & np.isfinite(own_errors)
    change = np.take_along_axis(gains, judges, axis=0) / gains[applied]
    # The phase that the antennas share means nothing. Those that jumped have little say in it.
    turn = np.exp(1j * np.angle((change / abs(change) * both).sum(axis=1, keepdims=True)))
    for _ in range(3):
        turn = np.exp(
            1j * np.angle((both * change / (0.01 + abs(change - turn) ** 2)).sum(axis=1, keepdims=True))
        )
    error = np.hypot(qualities["error"][applied], own_errors)
    is_good = is_solved(qualities[applied])
    return np.asarray(both & is_good & (abs(change - turn) <= np.maximum(GAIN_JUMP, 5 * error)))
