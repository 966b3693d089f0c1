"""The phases that the manifest's geometry gives."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .filter_bank import WINDOW
from .units import CENTRE_FREQUENCY, CHANNELS, FREQUENCIES, SAMPLE_RATE, SPECTRA

LIGHT_SPEED = 299_792_458
SIDEREAL_DAY = 86164.0905
BLOCK_FLUX = 2 * 9**2 * SPECTRA
BEAM_WEIGHT = 52
COHERENCE = np.correlate(WINDOW.ravel(), WINDOW.ravel(), "full")[WINDOW.size - 1 :]


@dataclass
class Sky:
    manifest: dict[str, Any]

    @property
    def frequencies(self) -> NDArray[np.float64]:
        """The frequency whose phases each channel has."""
        return FREQUENCIES if self.manifest["wideband"] else np.full(CHANNELS, CENTRE_FREQUENCY)

    def turned(self, direction: Sequence[float], seconds: float) -> NDArray[np.float64]:
        start = np.array(direction)
        if self.manifest.get("pole") is None:
            return start
        pole, angle = np.array(self.manifest["pole"]), -2 * np.pi * seconds / SIDEREAL_DAY
        along = pole * (pole @ start)
        return along + (start - along) * np.cos(angle) + np.cross(pole, start) * np.sin(angle)

    def arrival(self, direction: NDArray[np.float64]) -> NDArray[np.complex128]:
        """`[channel][antenna]`."""
        lead = np.array(self.manifest["positions"]) @ direction / LIGHT_SPEED
        return np.exp(2j * np.pi * np.outer(self.frequencies, lead))

    def block_visibilities(self, start: float, end: float) -> NDArray[np.complex128]:
        """What the sources above the horizon add in a block between two times: `[channel][antenna][antenna]`."""
        positions = np.array(self.manifest["positions"])
        baselines = (positions[:, None] - positions) / LIGHT_SPEED
        model = np.zeros((CHANNELS, *baselines.shape[:2]), complex)
        for source in self.manifest["sources"]:
            first, middle, last = (self.turned(source["direction"], at) for at in np.linspace(start, end, 3))
            if middle[2] > 0:
                lags = abs(baselines @ middle) * SAMPLE_RATE * self.manifest["wideband"]
                kept = np.sinc(np.multiply.outer(self.frequencies, baselines @ (last - first)))
                kept *= np.interp(lags, np.arange(len(COHERENCE)), COHERENCE / COHERENCE[0])
                arrival = self.arrival(middle)
                waves = BLOCK_FLUX * source["flux"] * arrival[:, :, None] * arrival[:, None, :].conj()
                model += waves * (kept if kept.min() < 0.997 else 1)
        return model

    def beam_weights(self, seconds: float, shares: NDArray[np.float64]) -> NDArray[np.complex128]:
        """`[channel][beam][antenna]`, from `shares[channel][antenna]`."""
        arrivals = [self.arrival(self.turned(beam, seconds)) for beam in self.manifest["beams"]]
        return np.rint(BEAM_WEIGHT * shares[:, None] * np.stack(arrivals, axis=1).conj())
