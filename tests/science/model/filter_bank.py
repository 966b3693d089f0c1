"""The channelizer, as its formula and as its fixed-point steps.

Both take `[sample][real, imaginary]`, a block with its history before it, and give `[channel][spectrum]`.
"""

import numpy as np
from numpy.typing import NDArray

from .units import CHANNELS, SPECTRA

TAPS = 4
HISTORY = (TAPS - 1) * CHANNELS

_POINTS = np.arange(TAPS * CHANNELS).reshape(TAPS, CHANNELS)
WINDOW = np.sinc((_POINTS - 511.5) / 256) * np.sin(np.pi * (_POINTS + 0.5) / 1024) ** 2

# Complex integers, with the real and the imaginary part along the first axis.
Parts = NDArray[np.int32]


def ideal(samples: NDArray[np.int8]) -> NDArray[np.complex128]:
    rows = samples.astype(np.float64).view(np.complex128).reshape(-1, CHANNELS)
    folded = sum(WINDOW[tap] * rows[tap : tap + SPECTRA] for tap in range(TAPS))
    return np.fft.fftshift(np.fft.fft(folded), axes=1).T


def fixed_point(samples: NDArray[np.int8]) -> NDArray[np.complex128]:
    columns = samples.reshape(-1, CHANNELS, 2).T.astype(np.int32, order="C") * 256
    window = np.rint(2048 * WINDOW).astype(np.int32)[:, :, None]
    folded = np.zeros((2, CHANNELS, SPECTRA), np.int32)
    for tap in range(TAPS):
        folded += _multiply(columns[:, :, tap : tap + SPECTRA], window[tap])
    halfway = _twiddle(_transform_16(folded.reshape(2, 16, -1)).reshape(2, 16, 16, -1), 8192)
    spectra = _transform_16(halfway.swapaxes(1, 2).reshape(2, 16, -1)).reshape(2, CHANNELS, SPECTRA)
    real, imaginary = np.fft.fftshift(spectra.clip(-32768, 32767), axes=1)
    return real + 1j * imaginary


def _multiply(one: NDArray[np.int32], other: NDArray[np.int32]) -> NDArray[np.int32]:
    return (one * other + 16384) >> 15


def _twiddle(values: Parts, amplitude: int) -> Parts:
    """Turns `values[:, a, b]` by `a b` steps, of which the square of their count make a turn."""
    steps = np.arange(values.shape[1])
    factors = amplitude * np.exp(-2j * np.pi * np.outer(steps, steps) / len(steps) ** 2)[:, :, None]
    turned = _multiply(values, np.rint(factors.real).astype(np.int32))
    crossed = _multiply(values, np.rint(factors.imag).astype(np.int32))
    turned[0] -= crossed[1]
    turned[1] += crossed[0]
    return turned


def _transform_4(values: Parts) -> Parts:
    first, second, third, fourth = values.swapaxes(0, 1)
    even, odd, difference = first + third, second + fourth, first - third
    clockwise = np.stack([second[1] - fourth[1], fourth[0] - second[0]])
    return np.stack([even + odd, difference + clockwise, even - odd, difference - clockwise], axis=1)


def _transform_16(values: Parts) -> Parts:
    halfway = _twiddle(_transform_4(values.reshape(2, 4, 4, -1)), 16384)
    return _transform_4(halfway.swapaxes(1, 2)).reshape(values.shape)
