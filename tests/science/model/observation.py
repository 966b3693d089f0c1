"""The stages joined, from raw samples to everything that is saved."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import calibration, rfi, search
from .filter_bank import TAPS
from .sky import Sky
from .strays import strays
from .taper import tapered
from .units import BLOCK_VALUES, SPECTRA, VALUE_SPECTRA

FilterBank = Callable[[NDArray[np.int8]], NDArray[np.complex128]]

POINTING_BLOCKS = 8
SOLUTION_LAG = 2


@dataclass
class Results:
    weights: NDArray[np.bool_]  # [block][antenna][channel]
    summed: NDArray[np.bool_]  # [block][antenna][channel]
    rfi_log: NDArray[np.void]
    visibilities: NDArray[np.complex64]  # [integration][channel][baseline]
    gains: NDArray[np.complex64]  # [integration][antenna][channel]
    qualities: NDArray[np.void]  # [integration][antenna][channel]
    bounds: NDArray[np.float32]  # [integration][antenna][channel]
    beams: NDArray[np.float32]  # [beam][value][channel], and then those of Q, U and V
    candidates: NDArray[np.void]
    verdicts: NDArray[np.bool_]  # [block]
    dumps: NDArray[np.int8]  # [antenna][dumped block][sample][real, imaginary]


def observe(
    antennas: Sequence[NDArray[np.int8]],
    manifest: dict[str, Any],
    filter_bank: FilterBank,
    product: Results,
    *,
    own_gains: bool = False,
) -> Results:
    """Each of `antennas` is one input's `[block][sample][real, imaginary]`, in blocks of any length.

    It dumps the `product`'s candidates, which `search` can check. Unless told to follow its `own_gains`, it applies
    the product's solutions too, though it still finds and returns its own.
    """
    sky = Sky(manifest)
    band, sides = (
        sky.band,
        [slice(side, None, sky.band.polarisations) for side in range(sky.band.polarisations)],
    )
    antennas = [
        _aligned(samples, shift, band.block_samples)
        for samples, shift in zip(antennas, sky.shifts(), strict=True)
    ]
    count, blocks = len(antennas), len(antennas[0])
    doubts = np.zeros((count, band.channels), int)
    weights, summed, flags = np.zeros((3, blocks, count, band.channels), bool)
    classes, filters = np.zeros((blocks, count), int), [rfi.Filter(band) for _ in antennas]
    beams = np.zeros(
        (blocks, band.channels, len(sides) ** 2 * len(manifest["beams"]), BLOCK_VALUES), np.float32
    )
    length, estimates = (
        manifest["integration_blocks"],
        {
            (channel, side.start): calibration.Estimates(count // len(sides), is_tapered=manifest["wideband"])
            for channel in range(band.channels)
            for side in sides
        },
    )
    crosses = [calibration.CrossPhase(count // 2) for _ in range(band.channels)]
    visibilities, gains, qualities = [], np.empty_like(product.gains), np.empty_like(product.qualities)
    bounds, errors = np.empty((2, *product.bounds.shape), np.float32)
    for integration, first in enumerate(range(0, blocks, length)):
        applied, quality = (
            np.ones((count, band.channels), complex),
            np.full((count, band.channels), calibration.UNSOLVED),
        )
        if integration >= SOLUTION_LAG:
            applied[:] = (gains if own_gains else product.gains)[integration - SOLUTION_LAG]
            quality[:] = (qualities if own_gains else product.qualities)[integration - SOLUTION_LAG]
        quality["weight"][:, 0] = 0
        was_solved = calibration.is_solved(quality)
        if integration >= SOLUTION_LAG:
            # The solver judges a withdrawn gain by the error that it had.
            np.copyto(quality["error"], errors[integration - SOLUTION_LAG], where=np.isinf(quality["error"]))
        sums, shared_blocks = (
            np.zeros((band.channels, count, count), complex),
            np.zeros((band.channels, count, count), int),
        )
        for block in range(first, min(first + length, blocks)):
            # Whole numbers in f64, where every sum and product below is exact.
            calibrated = np.zeros((band.channels, count, SPECTRA), complex)
            is_saturated = np.zeros((band.channels, count), bool)
            phases = sky.phasing((block + 0.5) * band.block_seconds)
            for antenna, samples in enumerate(antennas):
                voltages, is_clipped = channelize(samples, block, filter_bank), clips(samples[block])
                flags[block, antenna], levels, classes[block, antenna] = filters[antenna].flag(
                    voltages * (not is_clipped)
                )
                is_passed = ~flags[block, antenna]
                is_saturated[:, antenna] = is_passed & (
                    levels > calibration.SATURATED * abs(applied[antenna]) ** 2
                )
                is_saturated[1:, antenna] |= is_clipped
                summed[block, antenna] = (
                    is_passed & ~is_saturated[:, antenna] & (quality["weight"][antenna] == 1)
                )
                calibrated[:, antenna] = calibration.apply(
                    voltages, applied[antenna], is_passed | is_saturated[:, antenna], phases[antenna]
                )
            calibrated[is_saturated, 0] = 0
            calibrated[is_saturated & (is_saturated.mean(axis=1, keepdims=True) <= 0.5)] = 0
            pointing = (block // POINTING_BLOCKS + 0.5) * POINTING_BLOCKS * band.block_seconds
            shares = quality["beam_weight"].T / 256
            beams[block] = _stokes(
                *(sky.beam_weights(pointing, shares[:, side]) @ calibrated[:, side] for side in sides)
            )
            calibrated[is_saturated] = 0
            sums += calibrated @ calibrated.conj().mT
            is_present = np.count_nonzero(calibrated, axis=2) > 0
            shared_blocks += is_present[:, :, None] & is_present[:, None, :]
        distances, strengths, is_fresh = (np.zeros(doubts.shape, kind) for kind in (complex, float, bool))
        is_blamed = np.zeros(doubts.shape, bool)
        models = cache(sky.block_visibilities)
        for channel in range(band.channels):
            had = first + np.flatnonzero(~flags[first : first + length, :, channel].all(axis=1))
            start, end = (had[0], had[-1] + 1) if len(had) else (first, first)
            model = models(start * band.block_seconds, end * band.block_seconds)[channel]
            both = [estimates[channel, side.start] for side in sides]
            for side, estimate in zip(sides, both, strict=True):
                own = applied[side, channel]
                new = calibration.Sums.of(
                    sums[channel, side, side], shared_blocks[channel, side, side], model, own
                )
                last_misfit, noise = estimate.misfit, estimate.noise
                priors = estimate.wait(length * band.block_seconds)
                if estimate.is_tapered:
                    new = tapered(new, own, np.array(manifest["positions"]), priors, noise)
                fit = estimate.update(new, own, priors)
                distances[side, channel], strengths[side, channel] = new.responses(
                    own, quality[side, channel], fit, noise
                )
                is_fresh[side, channel], stated = estimate.age == 0, quality[side, channel]
                is_wrong = calibration.were_wrong(own, stated, fit)
                is_off = calibration.were_wrong(own, stated, fit, or_doubtful=True)
                is_blamed[side, channel] = is_wrong | is_off | strays(new, own, stated, fit, last_misfit)
                stated["weight"] &= ~is_wrong
            if len(both) == 2:
                crosses[channel].hold(*both)
            calibration.choose_phase(both)
            for side, estimate in zip(sides, both, strict=True):
                gains[integration, side, channel], qualities[integration, side, channel] = (
                    estimate.solutions()
                )
                errors[integration, side, channel] = qualities["error"][integration, side, channel]
                if estimate.ignores_fits:
                    is_present = shared_blocks[channel].diagonal()[side] > 0
                    calibration.withdraw(
                        qualities[integration, side, channel], is_blamed[side, channel], is_present
                    )
        with np.errstate(divide="ignore"):
            bounds[integration] = np.sqrt(1 / strengths + abs(distances) ** 2)
        for side in sides:
            calibration.doubt(*(it[side] for it in (doubts, distances, strengths, is_fresh, is_blamed)))
        summed[first : first + length] &= quality["weight"] == 1
        is_calibrated = was_solved & (doubts == 0) & ~is_blamed | (not manifest["sources"])
        weights[first : first + length] = summed[first : first + length] & is_calibrated
        doubts -= (doubts == 1) | (doubts > 1) & is_fresh
        rows, columns = np.tril_indices(count)
        visibilities.append(sums[:, rows, columns] * (quality["weight"][rows] & quality["weight"][columns]).T)
    qualities["weight"][..., 0] = 0

    verdicts = search.verdicts(band, product.candidates, blocks, manifest["search"].get("dump_blocks"))
    return Results(
        weights=weights,
        summed=summed,
        rfi_log=rfi.log(band, flags, classes),
        visibilities=np.array(visibilities, np.complex64),
        gains=gains,
        qualities=qualities,
        bounds=bounds,
        beams=beams.transpose(2, 0, 3, 1).reshape(-1, blocks * BLOCK_VALUES, band.channels),
        candidates=product.candidates,
        verdicts=verdicts,
        dumps=np.array([samples[verdicts] for samples in antennas]),
    )


def clips(block: NDArray[np.int8]) -> bool:
    return bool(np.mean(abs(block.reshape(-1, 512)[::64].astype(int)) >= 127) > 0.05)


def channelize(samples: NDArray[np.int8], block: int, filter_bank: FilterBank) -> NDArray[np.complex128]:
    channels = samples.shape[1] // SPECTRA
    kept = (TAPS - 1) * channels
    is_sample = samples[block, 0 if block else 224 :].any(axis=1)
    if np.diff(np.flatnonzero(np.r_[True, is_sample, True])).max() > 32:
        return np.zeros((channels, SPECTRA), complex)
    history = samples[block - 1, -kept:] if block > 0 else np.zeros((kept, 2), np.int8)
    voltages = filter_bank(np.concatenate([history, samples[block]]))
    for row in (voltages[0], voltages[channels // 2]):
        if abs(mean := row.mean()) ** 2 <= 2 * -(-channels // 256) * row.var():
            row -= np.floor(mean.real + 0.5) + 1j * np.floor(mean.imag + 0.5)
    return voltages


def _aligned(samples: NDArray[np.int8], shift: int, length: int) -> NDArray[np.int8]:
    stream = samples.reshape(-1, 2)
    return (np.pad(stream, [(shift, 0), (0, 0)])[: len(stream)] if shift else stream).reshape(-1, length, 2)


def _stokes(x: NDArray[np.complex128], y: NDArray[np.complex128] | None = None) -> NDArray[np.float64]:
    """`[channel][beam][value]`: the power, or I, Q, U and V one after another."""
    parts = [x.real**2 + x.imag**2]
    if y is not None:
        xx, yy, xy = parts[0], y.real**2 + y.imag**2, x * y.conj()
        parts = [xx + yy, xx - yy, 2 * xy.real, 2 * xy.imag]
    return np.hstack(parts).reshape(len(x), -1, BLOCK_VALUES, VALUE_SPECTRA).sum(axis=3)
