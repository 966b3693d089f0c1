"""A quick look at the sky and at a pulse, as arrays."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from . import astrometry
from .freed import first_value
from .manifest import DISPERSION, Manifest, pair_index
from .observation import Observation
from .weighting import Coverage

LIGHT_SPEED = 299_792_458.0

MOST_VISIBILITIES = 6_000_000
FEWEST_PIXELS, MOST_PIXELS = 256, 1024
PIXELS_PER_WAVELENGTH = 8
"""Across the whole sky, this gives four pixels to each fringe of the longest baseline."""
CELL = 0.25
"""The grid's spacing in wavelengths. The field is then twice as wide as the sky."""
MARGIN_SECONDS = 0.3
MEDIAN_STEP = 0.94
"""Between two values of a beam's noise, in its deviations."""


@dataclass(frozen=True, eq=False)
class SkyImage:
    """`flux[north][east]` at the direction cosines `cosines`, and NaN below the horizon."""

    flux: NDArray[np.float64]
    cosines: NDArray[np.float64]


@dataclass(frozen=True, eq=False)
class Waterfall:
    """`power[value][channel]` in deviations of the noise, and its sum along the sweep, at `times`."""

    power: NDArray[np.float64]
    profile: NDArray[np.float64]
    times: NDArray[np.float64]
    delays: NDArray[np.float64]


def sky_image(observation: Observation, integration: int) -> SkyImage:
    """The dirty image of one integration, naturally weighted, in fractions of an antenna's noise power.

    A large array uses some of the channels, and leaves out baselines that the pixels could not show.
    """
    manifest, blocks = observation.manifest, observation.blocks_of(integration)
    i, j = manifest.baseline_antennas()
    metres = manifest.positions[i] - manifest.positions[j]
    lengths = np.linalg.norm(metres, axis=1) * manifest.frequencies[-1] / LIGHT_SPEED
    used = (i != j) & (lengths < MOST_PIXELS / PIXELS_PER_WAVELENGTH)
    step = min(manifest.channels, -(-manifest.baselines * manifest.channels // MOST_VISIBILITIES))
    channels = range(step // 2, manifest.channels, step)
    coverage = Coverage(observation.summed(blocks.start, blocks.stop)[:, :, channels])
    # XX, and YY if there is one.
    pairs = pair_index(*manifest.products(range(manifest.antennas)))[used, : manifest.polarisations]
    total = int(coverage.counts(range(manifest.inputs))[pairs].sum())
    if total == 0:
        reach = MOST_PIXELS / PIXELS_PER_WAVELENGTH
        raise BadInput(f"integration {integration} has no data on baselines of under {reach:.0f} wavelengths")

    sums = observation.visibilities(integration, channels)[:, pairs].sum(axis=2).ravel()
    wavenumbers = manifest.phase_frequencies[channels] / LIGHT_SPEED
    u, v, w = (np.outer(wavenumbers, axis).ravel() for axis in metres[used].T)
    if manifest.phase_centre is not None:
        east, north, up = astrometry.direction_at(
            manifest, manifest.phase_centre, observation.middle_of(integration)
        )
        sums = sums * np.exp(2j * np.pi * (u * east + v * north + w * up))
    pixels = max(FEWEST_PIXELS, 1 << int(lengths[used].max() * PIXELS_PER_WAVELENGTH).bit_length())
    cosines = np.fft.fftshift(np.fft.fftfreq(pixels, 0.5)).astype(np.float64)
    squares = 1 - cosines**2 - cosines[:, None] ** 2
    drop = np.sqrt(np.maximum(squares, 0)) - 1

    # Antennas at different heights make layers in w, each with its own phase across the sky.
    size, middle = 2 * pixels, np.arange(-pixels // 2, pixels // 2)
    cells = np.rint(v / CELL).astype(int) % size * size + np.rint(u / CELL).astype(int) % size
    layers, phased = np.rint(w / CELL), sums * np.exp(-2j * np.pi * w)
    image = np.zeros((pixels, pixels))
    for layer in np.unique(layers):
        grid, chosen = np.zeros(size * size, np.complex128), layers == layer
        np.add.at(grid, cells[chosen], phased[chosen])
        plane = np.fft.fft2(grid.reshape(size, size))[np.ix_(middle, middle)]
        image += (plane * np.exp(-2j * np.pi * layer * CELL * drop)).real

    # Rounding to the nearest cell dims the edges by this much.
    taper = np.outer(np.sinc(cosines * CELL), np.sinc(cosines * CELL))
    return SkyImage(np.where(squares > 0, image / (taper * total * manifest.block_flux), np.nan), cosines)


def waterfall(observation: Observation, beam: int, time: float, measure: float) -> Waterfall:
    """A beam around a pulse that reaches the top channel at `time` seconds."""
    manifest = observation.manifest
    first = manifest.first_searched
    frequencies = manifest.frequencies.clip(manifest.frequencies[first])
    delays = DISPERSION * measure * (frequencies**-2 - frequencies[-1] ** -2)
    ends = (time - MARGIN_SECONDS, time + delays[0] + MARGIN_SECONDS)
    start, stop = (max(0, round(end / manifest.value_seconds)) for end in ends)
    start = max(start, first_value(observation.status, manifest, [f"beam_{beam}"]))
    power = observation.beam(beam, start, stop).astype(np.float64)
    if len(power) == 0:
        raise BadInput(f"beam {beam} has saved nothing at {time:.3f} s")

    # Each block has its own level, since its weights and gains are its own.
    blocks = (start + np.arange(len(power))) * manifest.beam_spectra // manifest.block_spectra
    for part in np.split(power, np.flatnonzero(np.diff(blocks)) + 1):
        level = part.mean(axis=0)
        part[:] = (part - level) / np.where(level > 0, level, 1) * np.sqrt(manifest.beam_spectra)
        part *= np.sqrt(_equal_polarisations(manifest, part[:, level > 0]))

    profile = np.zeros(len(power))
    for channel, shift in enumerate(np.rint(delays[first:] / manifest.value_seconds).astype(int), first):
        profile[: max(0, len(power) - shift)] += power[shift:, channel]
    times = (start + np.arange(len(power), dtype=np.float64) + 0.5) * manifest.value_seconds
    return Waterfall(power, profile / np.sqrt(manifest.channels - first), times, delays)


def _equal_polarisations(manifest: Manifest, deviations: NDArray[np.float64]) -> float:
    """How many would leave so little noise in `[value][channel]`, where one leaves 1. A pulse is in few of the steps."""
    steps = abs(np.diff(deviations, axis=0))
    if manifest.polarisations == 1 or not steps.any():
        return manifest.polarisations
    return float(np.clip(MEDIAN_STEP / max(np.median(steps), 1e-9), 1, np.sqrt(2)) ** 2)
