"""The channelizer, as its formula and as its fixed-point steps.

Both take `[sample][real, imaginary]`, a block with its history before it, and give `[channel][spectrum]`.
"""

import numpy as np
from numpy.typing import NDArray

from .units import SPECTRA

TAPS = 4

# Complex integers, with the real and the imaginary part along the first axis.
Parts = NDArray[np.int32]


def window(channels: int) -> NDArray[np.float64]:
    """`[tap][sample]`."""
    middles = (np.arange(TAPS * channels).reshape(TAPS, channels) + 0.5) / channels
    return np.asarray(np.sinc(middles - 2) * np.sin(np.pi * middles / 4) ** 2)


def ideal(samples: NDArray[np.int8]) -> NDArray[np.complex128]:
    rows = samples.astype(np.float64).view(np.complex128).reshape(SPECTRA + TAPS - 1, -1)
    weights = window(rows.shape[1]) * 16 / np.sqrt(rows.shape[1])
    folded = sum(weights[tap] * rows[tap : tap + SPECTRA] for tap in range(TAPS))
    return np.fft.fftshift(np.fft.fft(folded), axes=1).T


def fixed_point(samples: NDArray[np.int8]) -> NDArray[np.complex128]:
    columns = samples.reshape(SPECTRA + TAPS - 1, -1, 2).T.astype(np.int32, order="C") * 256
    channels = columns.shape[1]
    weights = np.rint(2048 * window(channels)).astype(np.int32)[:, :, None]
    folded = np.zeros((2, channels, SPECTRA), np.int32)
    for tap in range(TAPS):
        folded += _multiply(columns[:, :, tap : tap + SPECTRA], weights[tap])
    amplitudes = [11585 if channels == 128 else 8192, 23170 if channels in (512, 2048) else 16384]
    real, imaginary = np.fft.fftshift(_transform(folded, amplitudes).clip(-32768, 32767), axes=1)
    return real + 1j * imaginary


def _multiply(one: NDArray[np.int32], other: NDArray[np.int32]) -> NDArray[np.int32]:
    return (one * other + 16384) >> 15


def _twiddle(values: Parts, amplitude: int) -> Parts:
    """Turns `values[:, a, b]` by `a b` steps, of which as many as there are values make a turn."""
    steps = np.outer(*map(np.arange, values.shape[1:3]))
    factors = amplitude * np.exp(-2j * np.pi * steps / steps.size)[:, :, None]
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


def _transform(values: Parts, amplitudes: list[int]) -> Parts:
    """Along axis 1. It leaves out the saturation of all but the last sums, which only a full-scale tone reaches."""
    length = values.shape[1]
    if length == 2:
        return np.stack([values[:, 0] + values[:, 1], values[:, 0] - values[:, 1]], axis=1)
    if length == 4:
        return _transform_4(values)
    radix, amplitude = (16, amplitudes[0]) if length > 16 else (4, 16384)
    first = _transform(values.reshape(2, radix, -1), []).reshape(2, radix, length // radix, -1)
    halfway = _twiddle(first, amplitude).swapaxes(1, 2).reshape(2, length // radix, -1)
    return _transform(halfway, amplitudes[1:]).reshape(values.shape)
