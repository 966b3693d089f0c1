"""The RFI filter, and the log of what it flagged."""

from collections.abc import Iterator
from enum import IntEnum
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from .units import BLOCK_VALUES, SPECTRA, Band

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
LONGEST_SECONDS = 10


class Class(IntEnum):
    QUIET = 0
    STORM = 1
    GAP = 2
    NARROWBAND = 3


class Filter:
    """One antenna's."""

    def __init__(self, band: Band) -> None:
        self.band = band
        self.remembered: float | None = None
        self.onsets = np.full(band.channels, np.nan)

    def flag(self, voltages: NDArray[np.complex128]) -> tuple[NDArray[np.bool_], NDArray[np.float64], Class]:
        """A block's flags, its channels' sums of power, and its class."""
        power = (voltages.real**2 + voltages.imag**2).astype(np.float32)
        first, second = _sum_in_order(power), _sum_in_order(power * power)
        self.onsets -= BLOCK_VALUES
        if not first.any():
            return np.ones(len(first), bool), first, Class.GAP
        kurtosis = (SPECTRA + 1) / (SPECTRA - 1) * (SPECTRA * second / first**2 - 1)
        now, pace = float(np.median(first)), 1 + self.band.block_seconds / 10
        before = self.remembered or now
        self.remembered = min(max(now, before / pace), before * pace)
        is_bright = (kurtosis > 1.35) | (first > 10 * min(now, self.remembered))
        flags = is_bright | (kurtosis < 0.75)
        suspects = np.flatnonzero(flags & (kurtosis >= 0.75))
        for run in _neighbours(suspects):
            flags[run] = not _is_sweep(run, power[run])
        self.onsets = np.where(np.isnan(self.onsets), (_excess(power) > 0).argmax(axis=1), self.onsets)
        self.onsets[np.setdiff1d(np.arange(len(flags)), suspects[suspects > 0])] = np.nan
        for run in _neighbours(np.flatnonzero(self.onsets * self.band.value_seconds >= -0.25)):
            onsets = self.onsets[run]
            if len(run) >= 5 and _falls(run, onsets) and np.corrcoef(run, onsets)[0, 1] ** 2 >= 0.9:
                flags[run] = False
        return flags, first, Class.STORM if flags.mean() >= 1 / 4 else Class.QUIET


def _neighbours(channels: NDArray[np.intp]) -> list[NDArray[np.intp]]:
    return np.split(channels, np.flatnonzero(np.diff(channels) > 8) + 1)


def _excess(power: NDArray[np.float32]) -> NDArray[np.float64]:
    values = power.reshape(len(power), BLOCK_VALUES, -1).sum(axis=2, dtype=float)
    return np.asarray((values - (values.min(axis=1) + values.max(axis=1))[:, None] / 2).clip(0))


def _falls(channels: NDArray[np.intp], times: NDArray[np.float64]) -> bool:
    (slope, _), covariance = np.polyfit(channels, times, 1, cov=True)
    return bool(-slope * np.ptp(channels) >= 2 and slope**2 >= 25 * covariance[0, 0])


def _is_sweep(channels: NDArray[np.intp], power: NDArray[np.float32]) -> bool:
    if len(channels) < 5:
        return False
    excess = _excess(power)
    times = excess @ np.arange(BLOCK_VALUES) / excess.sum(axis=1)
    return _falls(channels, times) or _is_train(channels, excess)


def _is_train(channels: NDArray[np.intp], excess: NDArray[np.float64]) -> bool:
    profiles = excess - excess.mean(axis=1, keepdims=True)
    profiles /= np.linalg.norm(profiles, axis=1, keepdims=True)
    is_falling = False
    for distance in 4 ** np.arange(6):
        lower, higher = (profiles[np.isin(channels + step, channels)] for step in (distance, -distance))
        if len(lower) >= 8:
            products = lower.T @ higher * BLOCK_VALUES / len(lower)
            late, early = np.array(
                [[products.diagonal(way * lag).mean() for lag in range(25)] for way in (-1, 1)]
            )
            lead, least = late - early, max(late[0], 0.25) + 0.25
            stands_out = (np.maximum(late, early) >= least) & (abs(lead) >= 0.25) & (least <= 1)
            if stands_out.any() and not is_falling:
                if lead[abs(lead) >= abs(lead).max() / 3][0] < 0:
                    return False
                is_falling = True
            if (stands_out & (lead > 0))[2:].any():
                return True
    return False


def _sum_in_order(values: NDArray[np.float32]) -> NDArray[np.float64]:
    partial = np.zeros((len(values), 32), np.float32)
    for spectra in np.split(values, SPECTRA // 32, axis=1):
        partial += spectra
    while partial.shape[1] > 1:
        partial = np.add(*np.split(partial, 2, axis=1))
    return partial[:, 0].astype(np.float64)


def log(band: Band, flags: NDArray[np.bool_], classes: NDArray[np.int_]) -> NDArray[np.void]:
    """`flags` is `[block][antenna][channel]` and `classes` is `[block][antenna]`."""
    events, longest = [], int(LONGEST_SECONDS / band.block_seconds)
    for antenna in range(flags.shape[1]):
        flagged, spells = flags[:, antenna], classes[:, antenna]
        for spell, start, end in _runs(spells.tolist(), longest):
            events.append((ALL_CHANNELS, antenna, end, end - start, spell, flagged[start:end].sum()))
        for channel in range(band.channels):
            for is_event, start, end in _runs(
                (flagged[:, channel] & (spells == Class.QUIET)).tolist(), longest
            ):
                if is_event:
                    events.append((channel, antenna, end, end - start, Class.NARROWBAND, end - start))
    return np.sort(np.array(events, EVENT), order=["end_block", "antenna", "channel"])


def _runs(values: list[int], longest: int) -> Iterator[tuple[int, int, int]]:
    """The value, start and end of each run of like values, cut at the longest event."""
    start = 0
    for value, run in groupby(values):
        end = start + len(list(run))
        for part in range(start, end, longest):
            yield value, part, min(part + longest, end)
        start = end
