"""Dedispersion and sifting, in `f64`."""

from typing import NamedTuple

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
MEASURES = 300 * np.arange(48) / 47
WIDTHS = (1, 2, 4, 8, 16, 32)
PEAK_LAG = 18
DETECTION = 8
CLOSING_QUIET = 8
LONGEST_CANDIDATE = 39
LEAST_PULSE_MEASURE = 20


class Peak(NamedTuple):
    snr: float
    beam: int
    measure: float
    width: int
    start: int


def peaks(beams: NDArray[np.float32]) -> list[Peak]:
    """Each block's strongest boxcar. `beams` is `[beam][value][channel]`."""
    snr = np.array([_boxcars(beam) for beam in beams])
    found = []
    for first in range(0, beams.shape[1], BLOCK_VALUES):
        block = snr[..., first : first + BLOCK_VALUES]
        beam, trial, width, start = map(int, np.unravel_index(block.argmax(), block.shape))
        found.append(Peak(block.max(), beam, MEASURES[trial], WIDTHS[width], first + start))
    return found


def _boxcars(beam: NDArray[np.float32]) -> NDArray[np.float64]:
    """`[trial][width][start]`."""
    power = beam.astype(np.float64).reshape(-1, BLOCK_VALUES, CHANNELS)
    mean = power.mean(axis=1, keepdims=True)
    excess = np.divide(4 * (power - mean), mean, out=np.zeros_like(power), where=mean > 0)
    channels = np.minimum(excess, 12).reshape(-1, CHANNELS).T.copy()
    values = len(beam)
    delays = 4.148808e15 * np.outer(MEASURES, FREQUENCIES**-2 - FREQUENCIES[-1] ** -2) / VALUE_SECONDS
    series = np.zeros((len(MEASURES), values + max(WIDTHS)))
    for (trial, channel), delay in np.ndenumerate(np.rint(delays).astype(int)):
        late = channels[channel, delay:]
        series[trial, : len(late)] += late
    before = series.cumsum(axis=1) - series
    sums = [
        (before[:, width:][:, :values] - before[:, :values]) / np.sqrt(CHANNELS * width) for width in WIDTHS
    ]
    return np.stack(sums, axis=1)


def sift(block_peaks: list[Peak]) -> tuple[NDArray[np.void], NDArray[np.bool_]]:
    """The candidates, and each block's verdict."""
    blocks = len(block_peaks)
    is_detection = [peak.snr >= DETECTION for peak in block_peaks]
    candidates, verdicts, end = [], np.zeros(blocks, bool), 0
    for first in range(blocks):
        if first < end or not is_detection[first]:
            continue
        end, limit = first + 1, min(first + LONGEST_CANDIDATE, blocks)
        while end < limit and any(is_detection[max(first, end - CLOSING_QUIET) : end]):
            end += 1
        peak = max(block_peaks[first:end], key=lambda peak: peak.snr)
        peak_block, is_pulse = peak.start // BLOCK_VALUES, peak.measure >= LEAST_PULSE_MEASURE
        verdicts[peak_block : peak_block + 2] |= is_pulse
        time = (peak.start + peak.width / 2) * VALUE_SECONDS
        wait = end - first + PEAK_LAG
        candidates.append(
            (time, peak.measure, peak.snr, peak_block, first, wait, peak.beam, peak.width, is_pulse)
        )
    return np.array(candidates, CANDIDATE), verdicts
