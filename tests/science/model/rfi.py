"""Spectral kurtosis, and the log of what it flagged."""

from collections.abc import Iterator
from enum import IntEnum
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from .units import CHANNELS, SPECTRA

EVENT = np.dtype(
    [
        ("channel", "<u2"),
        ("antenna", "<u2"),
        ("end_block", "<u4"),
        ("blocks", "<u2"),
        ("class", "<u2"),
        ("flagged", "<u4"),
    ]
)
ALL_CHANNELS = 65_535
LONGEST_EVENT = 95
STORM_CHANNELS = 64


class Class(IntEnum):
    QUIET = 0
    STORM = 1
    GAP = 2
    NARROWBAND = 3


def flag(voltages: NDArray[np.complex128]) -> tuple[NDArray[np.bool_], Class]:
    """The weights and the class of one antenna's block."""
    power = (voltages.real**2 + voltages.imag**2).astype(np.float32)
    first, second = _sum_in_order(power), _sum_in_order(power * power)
    with np.errstate(invalid="ignore"):
        kurtosis = np.nan_to_num((SPECTRA + 1) / (SPECTRA - 1) * (SPECTRA * second / first**2 - 1))
    weights = (kurtosis >= 0.75) & (kurtosis <= 1.35)
    if not first.any():
        return weights, Class.GAP
    return weights, Class.STORM if np.count_nonzero(~weights) >= STORM_CHANNELS else Class.QUIET


def _sum_in_order(values: NDArray[np.float32]) -> NDArray[np.float64]:
    partial = np.zeros((CHANNELS, 32), np.float32)
    for spectra in np.split(values, SPECTRA // 32, axis=1):
        partial += spectra
    while partial.shape[1] > 1:
        partial = np.add(*np.split(partial, 2, axis=1))
    return partial[:, 0].astype(np.float64)


def log(weights: NDArray[np.bool_], classes: NDArray[np.int_]) -> NDArray[np.void]:
    """`weights` is `[block][antenna][channel]` and `classes` is `[block][antenna]`."""
    events = []
    for antenna in range(weights.shape[1]):
        flagged, spells = ~weights[:, antenna], classes[:, antenna]
        for spell, start, end in _runs(spells.tolist()):
            events.append((ALL_CHANNELS, antenna, end, end - start, spell, flagged[start:end].sum()))
        for channel in range(CHANNELS):
            for is_event, start, end in _runs((flagged[:, channel] & (spells == Class.QUIET)).tolist()):
                if is_event:
                    events.append((channel, antenna, end, end - start, Class.NARROWBAND, end - start))
    return np.sort(np.array(events, EVENT), order=["end_block", "antenna", "channel"])


def _runs(values: list[int]) -> Iterator[tuple[int, int, int]]:
    """The value, start and end of each run of like values, cut at the longest event."""
    start = 0
    for value, run in groupby(values):
        end = start + len(list(run))
        for part in range(start, end, LONGEST_EVENT):
            yield value, part, min(part + LONGEST_EVENT, end)
        start = end
