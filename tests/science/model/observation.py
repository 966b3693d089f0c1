"""The stages joined, from raw samples to everything that is saved."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import calibration, rfi, search
from .filter_bank import HISTORY
from .sky import Sky
from .units import BLOCK_SECONDS, BLOCK_VALUES, CHANNELS, SPECTRA, VALUE_SPECTRA

FilterBank = Callable[[NDArray[np.int8]], NDArray[np.complex128]]

POINTING_BLOCKS = 8
SOLUTION_LAG = 2


@dataclass
class Results:
    weights: NDArray[np.bool_]  # [block][antenna][channel]
    rfi_log: NDArray[np.void]
    visibilities: NDArray[np.complex64]  # [integration][channel][baseline]
    gains: NDArray[np.complex64]  # [integration][antenna][channel]
    qualities: NDArray[np.void]  # [integration][antenna][channel]
    beams: NDArray[np.float32]  # [beam][value][channel]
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
    """Each antenna is `[block][sample][real, imaginary]`.

    It dumps the `product`'s candidates, which `search` can check. Unless told to follow its `own_gains`, it applies
    the product's solutions too, though it still finds and returns its own.
    """
    sky, count, blocks = Sky(manifest), len(antennas), len(antennas[0])
    weights, flags = np.zeros((2, blocks, count, CHANNELS), bool)
    classes, filters = np.zeros((blocks, count), int), [rfi.Filter() for _ in antennas]
    beams = np.zeros((blocks, CHANNELS, len(manifest["beams"]), BLOCK_VALUES), np.float32)
    length, estimates = (
        manifest["integration_blocks"],
        [calibration.Estimates(count) for _ in range(CHANNELS)],
    )
    visibilities, gains, qualities = [], np.empty_like(product.gains), np.empty_like(product.qualities)
    for integration, first in enumerate(range(0, blocks, length)):
        applied, quality = (
            np.ones((count, CHANNELS), complex),
            np.full((count, CHANNELS), calibration.UNSOLVED),
        )
        if integration >= SOLUTION_LAG:
            applied[:] = (gains if own_gains else product.gains)[integration - SOLUTION_LAG]
            quality[:] = (qualities if own_gains else product.qualities)[integration - SOLUTION_LAG]
        quality["weight"][:, 0] = 0
        sums, shared_blocks = (
            np.zeros((CHANNELS, count, count), complex),
            np.zeros((CHANNELS, count, count), int),
        )
        for block in range(first, min(first + length, blocks)):
            # Whole numbers in f64, where every sum and product below is exact.
            calibrated = np.zeros((CHANNELS, count, SPECTRA), complex)
            is_saturated = np.zeros((CHANNELS, count), bool)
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
                weights[block, antenna] = (
                    is_passed & ~is_saturated[:, antenna] & (quality["weight"][antenna] == 1)
                )
                calibrated[:, antenna] = calibration.apply(
                    voltages, applied[antenna], is_passed | is_saturated[:, antenna]
                )
            calibrated[is_saturated, 0] = 0
            calibrated[is_saturated & (is_saturated.mean(axis=1, keepdims=True) <= 0.5)] = 0
            pointing = (block // POINTING_BLOCKS + 0.5) * POINTING_BLOCKS * BLOCK_SECONDS
            beams[block] = _powers(sky.beam_weights(pointing, quality["beam_weight"].T / 256) @ calibrated)
            calibrated[is_saturated] = 0
            sums += calibrated @ calibrated.conj().mT
            is_present = np.count_nonzero(calibrated, axis=2) > 0
            shared_blocks += is_present[:, :, None] & is_present[:, None, :]
        models = cache(sky.block_visibilities)
        for channel, estimate in enumerate(estimates):
            had = first + np.flatnonzero(~flags[first : first + length, :, channel].all(axis=1))
            if len(had) > 0:
                model = models(had[0] * BLOCK_SECONDS, (had[-1] + 1) * BLOCK_SECONDS)[channel]
                fit = calibration.fit(sums[channel], shared_blocks[channel], model, applied[:, channel])
                is_wrong = calibration.were_wrong(applied[:, channel], quality[:, channel], fit)
                quality["weight"][is_wrong, channel] = 0
                estimate.update(fit, length * BLOCK_SECONDS)
            gains[integration, :, channel], qualities[integration, :, channel] = estimate.solutions()
        weights[first : first + length] &= quality["weight"] == 1
        rows, columns = np.tril_indices(count)
        visibilities.append(sums[:, rows, columns] * (quality["weight"][rows] & quality["weight"][columns]).T)
    qualities["weight"][..., 0] = 0

    verdicts = search.verdicts(product.candidates, blocks, manifest["search"].get("dump_blocks"))
    return Results(
        weights=weights,
        rfi_log=rfi.log(flags, classes),
        visibilities=np.array(visibilities, np.complex64),
        gains=gains,
        qualities=qualities,
        beams=beams.transpose(2, 0, 3, 1).reshape(-1, blocks * BLOCK_VALUES, CHANNELS),
        candidates=product.candidates,
        verdicts=verdicts,
        dumps=np.array([samples[verdicts] for samples in antennas]),
    )


def clips(block: NDArray[np.int8]) -> bool:
    return bool(np.mean(abs(block.reshape(SPECTRA, -1)[::64].astype(int)) >= 127) > 0.05)


def channelize(samples: NDArray[np.int8], block: int, filter_bank: FilterBank) -> NDArray[np.complex128]:
    if not samples[block].reshape(SPECTRA, -1).any(axis=1).all():
        return np.zeros((CHANNELS, SPECTRA), complex)
    history = samples[block - 1, -HISTORY:] if block > 0 else np.zeros((HISTORY, 2), np.int8)
    return filter_bank(np.concatenate([history, samples[block]]))


def _powers(voltages: NDArray[np.complex128]) -> NDArray[np.float64]:
    power = voltages.real**2 + voltages.imag**2
    return power.reshape(CHANNELS, -1, BLOCK_VALUES, VALUE_SPECTRA).sum(axis=3)
