"""The pulse search by brute force: every sweep in whole values, each summed over every channel.

The product takes short cuts to the same boxcars, so this gives what any one boxcar holds, and the best of all.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .units import BLOCK_VALUES, CHANNELS, FREQUENCIES, VALUE_SECONDS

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
REACH = 6
WINDOW = 2 * REACH + 1
VALUES_PER_MEASURE = 4.148808e15 * (FREQUENCIES**-2 - FREQUENCIES[-1] ** -2) / VALUE_SECONDS


class Boxcar(NamedTuple):
    start: int
    width: int
    sweep: int

    @classmethod
    def of(cls, candidate: Any) -> "Boxcar":
        width = int(candidate["width"])
        start = round(candidate["time"] / VALUE_SECONDS - width / 2)
        return cls(start, width, round(candidate["measure"] * VALUES_PER_MEASURE[0]))


def deviations(beam: NDArray[np.float32]) -> NDArray[np.float64]:
    """`[channel][value]`, in standard deviations, of a beam's `[value][channel]`."""
    power = beam.astype(np.float64).reshape(-1, BLOCK_VALUES, CHANNELS)
    means, result = np.ma.masked_equal(power.mean(axis=1), 0), np.zeros_like(power)
    for block, own in enumerate(means):
        first = max(min(block - REACH, len(means) - WINDOW), 0)
        window = means[first : first + WINDOW]
        levels = np.ma.median(window / own, axis=1)
        usual = np.ma.median(levels)
        factors = np.ma.filled((usual if usual <= 1.015 else 1) / levels, 1)
        window = window * np.where(abs(np.log(factors)) > np.log(1.015), factors, 1)[:, None]
        subbands = window.reshape(len(window), -1, 16)
        levels = np.ma.median(subbands / np.ma.median(subbands, axis=0), axis=2)
        usual = np.ma.median(levels, axis=0)
        for _ in range(2):
            usual = np.ma.masked_where(abs(levels / usual - 1) > 0.025, levels).mean(axis=0).filled(usual)
        level = np.ma.where(levels[block - first] < 0.95 * usual, levels[block - first], usual)
        median = (level[:, None] * np.ma.median(subbands / levels[..., None], axis=0)).ravel()
        baseline = np.ma.where(own >= 0.85 * median, median, own)
        baseline[0] = np.ma.masked
        scale = 4 * np.sqrt(CHANNELS / max(baseline.count(), 16))
        result[block] = np.ma.filled(scale * (power[block] / baseline - 1), 0)
    return (np.rint(8 * result) / 8).reshape(-1, CHANNELS).T.copy()


def _series(channels: NDArray[np.float64], sweep: int) -> NDArray[np.float64]:
    series = np.zeros(channels.shape[1])
    for row, delay in zip(channels, np.rint(sweep * VALUES_PER_MEASURE / VALUES_PER_MEASURE[0]), strict=True):
        late = row[int(delay) :]
        series[: len(late)] += late
    return series


def _noise(width: int) -> float:
    return float(np.sqrt(CHANNELS * width * (1 - width / (WINDOW * BLOCK_VALUES))))


def snr(channels: NDArray[np.float64], boxcar: Boxcar) -> float:
    return float(_series(channels, boxcar.sweep)[boxcar.start :][: boxcar.width].sum()) / _noise(boxcar.width)


def strongest(channels: NDArray[np.float64], least: float, greatest: float) -> tuple[float, Boxcar]:
    """The best boxcar between two dispersion measures."""
    found = []
    for sweep in range(int(least * VALUES_PER_MEASURE[0]), int(greatest * VALUES_PER_MEASURE[0]) + 2):
        totals = np.append(0, _series(channels, sweep).cumsum())
        for width in [*range(1, 9), 12, 16, 24, 32, 48, 64, 96, 123]:
            sums = totals[width:] - totals[:-width]
            found.append((sums.max() / _noise(width), Boxcar(int(sums.argmax()), width, sweep)))
    return max(found)


def verdicts(candidates: NDArray[np.void], blocks: int, dump_blocks: int | None) -> NDArray[np.bool_]:
    dumped = np.zeros(blocks, bool)
    for start, width, sweep in map(Boxcar.of, candidates[candidates["confirmed"] == 1]):
        margin = width // 4 + 4
        first, last = start - margin, start + width + sweep + sweep // 256 + margin
        if dump_blocks is not None:
            first, last = start, start + (dump_blocks - 1) * BLOCK_VALUES
        dumped[max(first, 0) // BLOCK_VALUES : last // BLOCK_VALUES + 1] = True
    return dumped
