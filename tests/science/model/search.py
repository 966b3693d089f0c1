"""The pulse search by brute force: every sweep in whole values, each summed over every channel.

The product takes short cuts to the same boxcars, so this gives what any one boxcar holds, and the best of all.
"""

import math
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


def deviations(beam: NDArray[np.float32], band: Band = DEFAULT) -> NDArray[np.float64]:
    """`[channel][value]`, in standard deviations, of a beam's `[value][channel]`."""
    power = beam.astype(np.float64).reshape(-1, BLOCK_VALUES, band.channels)
    means, result = np.ma.masked_equal(power.mean(axis=1), 0), np.zeros_like(power)
    length, same = _window(band), 0.025 / np.sqrt(band.polarisations)
    step, steps = _same_band_level(band, BLOCK_VALUES), _steps(power, band)
    for block, own in enumerate(means):
        first = max(min(block - length // 2, len(means) - length), 0)
        window = means[first : first + length]
        levels = np.ma.median(window / own, axis=1)
        usual = np.ma.median(levels[steps[first : first + length] == steps[block]])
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
        scale = 4 * np.sqrt(band.polarisations * band.channels / max(baseline.count(), band.channels // 16))
        result[block] = np.ma.filled(scale * (power[block] / baseline - 1), 0)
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


def snr_within_blocks(channels: NDArray[np.float64], boxcar: Boxcar, band: Band = DEFAULT) -> float:
    """The same against each channel's own mean and noise in each block. Zeros count for nothing."""
    delays = np.rint(boxcar.sweep * values_per_measure(band) / values_per_measure(band)[0])
    times = np.arange(channels.shape[1]) - boxcar.start - delays[:, None]
    values = np.ma.masked_equal(channels.reshape(-1, BLOCK_VALUES), 0)
    shape = np.ma.array(
        ((times >= 0) & (times < boxcar.width)).reshape(values.shape), float, mask=values.mask
    )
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
