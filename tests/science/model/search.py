"""The pulse search by brute force: every sweep in whole values, each summed over every channel.

The product takes short cuts to the same boxcars, so this gives what any one boxcar holds, and the best of all.
"""

import math
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .units import BLOCK_VALUES, DEFAULT, Band

CANDIDATE = np.dtype(
    [
        ("time", "<f8"),
        ("measure", "<f4"),
        ("snr", "<f4"),
        ("peak_block", "<u4"),
        ("first_block", "<u4"),
        ("verdict_blocks", "<u2"),
        ("beam", "<u2"),
        ("width", "<u2"),
        ("confirmed", "<u2"),
    ]
)
LONGEST_VERDICT = 57
WIDEST_SECONDS = 0.2


def values_per_measure(band: Band = DEFAULT) -> NDArray[np.float64]:
    return np.asarray(4.148808e15 * (band.frequencies**-2 - band.frequencies[-1] ** -2) / band.value_seconds)


def _window(band: Band) -> int:
    """The blocks that a baseline is taken from."""
    return 1 + 2 * max(3, math.ceil(3 * math.ceil(WIDEST_SECONDS / band.value_seconds) / BLOCK_VALUES))


class Boxcar(NamedTuple):
    start: int
    width: int
    sweep: int

    @classmethod
    def of(cls, candidate: Any, band: Band = DEFAULT) -> "Boxcar":
        width = int(candidate["width"])
        start = round(candidate["time"] / band.value_seconds - width / 2)
        return cls(start, width, round(candidate["measure"] * values_per_measure(band)[0]))


def _same_band_level(band: Band, values: int) -> float:
    return 1 + 0.015 * math.sqrt(256 * BLOCK_VALUES / (band.channels * band.polarisations * values))


def _steps(power: NDArray[np.float64], band: Band) -> NDArray[np.int64]:
    """How many steps a beam's `[block][value][channel]` has taken by the start of each block."""

    def across_edges(values: int) -> Any:
        after, before = power[1:, :values].mean(axis=1), power[:-1, -values:].mean(axis=1)
        return np.ma.filled(np.ma.median(np.ma.masked_equal(after, 0) / before, axis=1), 1)

    jump, sudden, change = map(across_edges, (8, 2, BLOCK_VALUES))
    is_clear = np.maximum(jump, 1 / jump) > _same_band_level(band, 8)
    return np.append(0, np.cumsum(is_clear & (abs(sudden - change) < abs(sudden - 1))))


def _changes(before: NDArray[np.float64], after: NDArray[np.float64], band: Band) -> NDArray[np.float64]:
    """`[block][scale]`: the mean squares of the Haar wavelets of a change between halves of blocks."""

    def change(ratio: Any) -> Any:
        return np.ma.filled(32 * np.sqrt(band.polarisations) * (ratio - 1) / (ratio + 1), 0)

    ratios = np.ma.masked_equal(after, 0) / before
    level = np.ma.median(ratios, axis=1, keepdims=True)
    channels, wavelets = change(ratios / level).clip(-3, 3), []
    for part in 2 ** np.arange(band.channels.bit_length() - 1):
        sums = channels.reshape(len(channels), band.channels // part, part).sum(axis=2)
        wavelets.append((sums[:, ::2] - sums[:, 1::2]) / np.sqrt(2 * part))
    wavelets.append(change(level) * np.sqrt(2 * band.channels / np.pi))
    return np.stack([(it.clip(-3, 3) ** 2).mean(axis=1) for it in wavelets], axis=1)


def _neighbours(block: int, blocks: int, band: Band) -> slice:
    first = max(min(block - _window(band) // 2, blocks - _window(band)), 0)
    return slice(first, first + _window(band))


def parts(beam: NDArray[np.float32], band: Band = DEFAULT) -> list[int]:
    """For each block, the channels in the parts of the band that take their own levels, or 0."""
    power = beam.astype(np.float64).reshape(-1, BLOCK_VALUES, band.channels)
    first, second = (half.mean(axis=1) for half in np.split(power, 2, axis=1))
    excess = np.ma.array(_changes(second[:-1], first[1:], band) - _changes(first[1:], second[1:], band))
    excess[np.diff(_steps(power, band)) > 0, -1] = np.ma.masked
    sizes, found = 2 ** np.arange(excess.shape[1]), []
    for block in range(len(power)):
        near = _neighbours(block, len(power), band)
        edges = excess[near.start : near.stop - 1]
        counts = edges.count(axis=0) * (band.channels // 2 // sizes).clip(1)
        restless = sizes[
            edges.filled(0).sum(axis=0) > edges.count(axis=0) * (1 + 6 / np.sqrt(counts.clip(1)))
        ]
        found.append(int(min(restless, default=0)))
    return found


def deviations(
    beam: NDArray[np.float32], band: Band = DEFAULT, stokes: Iterable[NDArray[np.float32]] = ()
) -> NDArray[np.float64]:
    """`[channel][value]`, in standard deviations, of a beam's `[value][channel]`.

    `stokes` are its Q, U and V. Its steps are judged as if the polarisations were equal in most channels.
    """
    power = beam.astype(np.float64).reshape(-1, BLOCK_VALUES, band.channels)
    means, result = np.ma.masked_equal(power.mean(axis=1), 0), np.zeros_like(power)
    variances = 1 + sum(it.reshape(power.shape).mean(axis=1, dtype=float) ** 2 for it in stokes) / means**2
    same = 0.025 / np.sqrt(band.polarisations)
    step, steps = _same_band_level(band, BLOCK_VALUES), _steps(power, band)
    for block, (own, part) in enumerate(zip(means, parts(beam, band), strict=True)):
        near = _neighbours(block, len(means), band)
        first, window = near.start, means[near]
        levels = np.ma.median(window / own, axis=1)
        usual = np.ma.median(levels[steps[near] == steps[block]])
        factors = np.ma.filled((usual if usual <= step else 1) / levels, 1)
        window = window * np.where(abs(np.log(factors)) > np.log(step), factors, 1)[:, None]
        subbands = window.reshape(len(window), -1, 16)
        levels = np.ma.median(subbands / np.ma.median(subbands, axis=0), axis=2)
        usual = np.ma.median(levels, axis=0)
        for _ in range(2):
            usual = np.ma.masked_where(abs(levels / usual - 1) > same, levels).mean(axis=0).filled(usual)
        level = np.ma.where(levels[block - first] < (1 - 2 * same) * usual, levels[block - first], usual)
        median = (level[:, None] * np.ma.median(subbands / levels[..., None], axis=0)).ravel()
        baseline = np.ma.where(own >= 0.85 * median, median, own)
        baseline[0] = np.ma.masked
        if part:
            baseline = baseline * np.ma.median((own / baseline).reshape(-1, part), axis=1).repeat(part)
        scale = 4 * np.sqrt(band.polarisations * band.channels / max(baseline.count(), band.channels // 16))
        result[block] = np.ma.filled(scale * (power[block] / baseline - 1) / variances[block] ** 0.5, 0)
    return (np.rint(8 * result) / 8).reshape(-1, band.channels).T.copy()


def _series(channels: NDArray[np.float64], sweep: int, band: Band) -> NDArray[np.float64]:
    series = np.zeros(channels.shape[1])
    for row, delay in zip(
        channels, np.rint(sweep * values_per_measure(band) / values_per_measure(band)[0]), strict=True
    ):
        late = row[int(delay) :]
        series[: len(late)] += late
    return series


def _noise(width: int, band: Band) -> float:
    return float(np.sqrt(band.channels * width * (1 - width / (_window(band) * BLOCK_VALUES))))


def snr(channels: NDArray[np.float64], boxcar: Boxcar, band: Band = DEFAULT) -> float:
    return float(_series(channels, boxcar.sweep, band)[boxcar.start :][: boxcar.width].sum()) / _noise(
        boxcar.width, band
    )


def _covered(channels: NDArray[np.float64], boxcar: Boxcar, band: Band) -> NDArray[np.bool_]:
    delays = np.rint(boxcar.sweep * values_per_measure(band) / values_per_measure(band)[0])
    times = np.arange(channels.shape[1]) - boxcar.start - delays[:, None]
    return np.asarray((times >= 0) & (times < boxcar.width))


def snr_within_parts(
    channels: NDArray[np.float64], boxcar: Boxcar, sizes: list[int], band: Band = DEFAULT
) -> float:
    """The same against the means of the `parts`."""
    shape = _covered(channels, boxcar, band).reshape(band.channels, -1, BLOCK_VALUES).astype(float)
    for block, part in enumerate(sizes):
        if part:
            shape[:, block] -= (
                shape[:, block].reshape(-1, part * BLOCK_VALUES).mean(axis=1).repeat(part)[:, None]
            )
    kept = (shape**2).sum() / (band.channels * boxcar.width)
    return float(np.vdot(shape, channels) / _noise(boxcar.width, band) / np.sqrt(kept))


def snr_within_blocks(channels: NDArray[np.float64], boxcar: Boxcar, band: Band = DEFAULT) -> float:
    """The same against each channel's own mean and noise in each block. Zeros count for nothing."""
    values = np.ma.masked_equal(channels.reshape(-1, BLOCK_VALUES), 0)
    shape = np.ma.array(_covered(channels, boxcar, band).reshape(values.shape), float, mask=values.mask)
    shape -= shape.mean(axis=1, keepdims=True)
    return float(
        (shape * values).sum() / np.sqrt((shape**2 * values.var(axis=1, ddof=1, keepdims=True)).sum())
    )


def strongest(
    channels: NDArray[np.float64], least: float, greatest: float, band: Band = DEFAULT
) -> tuple[float, Boxcar]:
    """The best boxcar between two dispersion measures."""
    found = []
    for sweep in range(
        int(least * values_per_measure(band)[0]), int(greatest * values_per_measure(band)[0]) + 2
    ):
        totals = np.append(0, _series(channels, sweep, band).cumsum())
        for width in [*range(1, 9), 12, 16, 24, 32, 48, 64, 96, 123]:
            sums = totals[width:] - totals[:-width]
            found.append((sums.max() / _noise(width, band), Boxcar(int(sums.argmax()), width, sweep)))
    return max(found)


def verdicts(
    band: Band, candidates: NDArray[np.void], blocks: int, dump_blocks: int | None
) -> NDArray[np.bool_]:
    dumped = np.zeros(blocks, bool)
    for start, width, sweep in (Boxcar.of(pulse, band) for pulse in candidates[candidates["confirmed"] > 0]):
        margin = width // 4 + 4
        first, last = start - margin, start + width + sweep + sweep // band.channels + margin
        if dump_blocks is not None:
            first, last = start, start + (dump_blocks - 1) * BLOCK_VALUES
        dumped[max(first, 0) // BLOCK_VALUES : last // BLOCK_VALUES + 1] = True
    return dumped
