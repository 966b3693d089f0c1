"""The stages joined, from raw samples to everything that is saved."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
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
    beams: NDArray[np.float32]  # [beam][value][channel]
    candidates: NDArray[np.void]
    verdicts: NDArray[np.bool_]  # [block]
    dumps: NDArray[np.int8]  # [antenna][dumped block][sample][real, imaginary]


def observe(
    antennas: Sequence[NDArray[np.int8]],
    manifest: dict[str, Any],
    filter_bank: FilterBank,
    solutions: NDArray[np.complex64] | None = None,
) -> Results:
    """Each antenna is `[block][sample][real, imaginary]`.

    Given `solutions`, it applies those instead of its own, which it still finds and returns.
    """
    sky, count, blocks = Sky(manifest), len(antennas), len(antennas[0])
    weights, classes = np.zeros((blocks, count, CHANNELS), bool), np.zeros((blocks, count), int)
    beams = np.zeros((blocks, CHANNELS, len(manifest["beams"]), BLOCK_VALUES), np.float32)
    length = manifest["integration_blocks"]
    visibilities, gains = [], list[NDArray[np.complex128]]()
    for integration, first in enumerate(range(0, blocks, length)):
        applied = np.ones((count, CHANNELS), complex)
        if integration >= SOLUTION_LAG:
            applied[:] = (gains if solutions is None else solutions)[integration - SOLUTION_LAG]
        sums, shared_blocks = (
            np.zeros((CHANNELS, count, count), complex),
            np.zeros((CHANNELS, count, count), int),
        )
        for block in range(first, min(first + length, blocks)):
            # Whole numbers in f64, where every sum and product below is exact.
            calibrated = np.zeros((CHANNELS, count, SPECTRA), complex)
            for antenna, samples in enumerate(antennas):
                voltages = channelize(samples, block, filter_bank)
                weights[block, antenna], classes[block, antenna] = rfi.flag(voltages)
                calibrated[:, antenna] = calibration.apply(
                    voltages, applied[antenna], weights[block, antenna]
                )
            sums += calibrated @ calibrated.conj().mT
            is_present = np.count_nonzero(calibrated, axis=2) > 0
            shared_blocks += is_present[:, :, None] & is_present[:, None, :]
            pointing = (block // POINTING_BLOCKS + 0.5) * POINTING_BLOCKS * BLOCK_SECONDS
            beams[block] = _powers(sky.beam_weights(pointing) @ calibrated)
        rows, columns = np.tril_indices(count)
        visibilities.append(sums[:, rows, columns])
        model = sky.block_visibilities((first + length / 2) * BLOCK_SECONDS)
        gains.append(np.transpose(list(map(calibration.solve, sums, shared_blocks, model, applied.T))))

    series = beams.transpose(2, 0, 3, 1).reshape(-1, blocks * BLOCK_VALUES, CHANNELS)
    candidates, verdicts = search.sift(search.peaks(series))
    return Results(
        weights=weights,
        rfi_log=rfi.log(weights, classes),
        visibilities=np.array(visibilities, np.complex64),
        gains=np.array(gains, np.complex64),
        beams=series,
        candidates=candidates,
        verdicts=verdicts,
        dumps=np.array([samples[verdicts] for samples in antennas]),
    )


def channelize(samples: NDArray[np.int8], block: int, filter_bank: FilterBank) -> NDArray[np.complex128]:
    is_gap = not samples[block].reshape(SPECTRA, -1).any(axis=1).all()
    if is_gap:
        return np.zeros((CHANNELS, SPECTRA), complex)
    history = samples[block - 1, -HISTORY:] if block > 0 else np.zeros((HISTORY, 2), np.int8)
    return filter_bank(np.concatenate([history, samples[block]]))


def _powers(voltages: NDArray[np.complex128]) -> NDArray[np.float64]:
    power = voltages.real**2 + voltages.imag**2
    return power.reshape(CHANNELS, -1, BLOCK_VALUES, VALUE_SPECTRA).sum(axis=3)
