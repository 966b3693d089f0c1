"""The phases that the manifest's geometry gives."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .units import CENTRE_FREQUENCY, CHANNELS, FREQUENCIES, SPECTRA

LIGHT_SPEED = 299_792_458
SIDEREAL_DAY = 86164.0905
BLOCK_FLUX = 2 * 9**2 * SPECTRA
BEAM_WEIGHT = 52


@dataclass
class Sky:
    manifest: dict[str, Any]

    def turned(self, direction: Sequence[float], seconds: float) -> NDArray[np.float64]:
        start = np.array(direction)
        if self.manifest.get("pole") is None:
            return start
        pole, angle = np.array(self.manifest["pole"]), -2 * np.pi * seconds / SIDEREAL_DAY
        along = pole * (pole @ start)
        return along + (start - along) * np.cos(angle) + np.cross(pole, start) * np.sin(angle)

    def arrival(self, direction: NDArray[np.float64]) -> NDArray[np.complex128]:
        """`[channel][antenna]`."""
        frequencies = FREQUENCIES if self.manifest["wideband"] else np.full(CHANNELS, CENTRE_FREQUENCY)
        lead = np.array(self.manifest["positions"]) @ direction / LIGHT_SPEED
        return np.exp(2j * np.pi * np.outer(frequencies, lead))

    def block_visibilities(self, seconds: float) -> NDArray[np.complex128]:
        """What the sources above the horizon add in one block: `[channel][antenna][antenna]`."""
        antennas = len(self.manifest["positions"])
        model = np.zeros((CHANNELS, antennas, antennas), complex)
        for source in self.manifest["sources"]:
            direction = self.turned(source["direction"], seconds)
            if direction[2] > 0:
                arrival = self.arrival(direction)
                model += BLOCK_FLUX * source["flux"] * arrival[:, :, None] * arrival[:, None, :].conj()
        return model

    def beam_weights(self, seconds: float) -> NDArray[np.complex128]:
        """`[channel][beam][antenna]`."""
        arrivals = [self.arrival(self.turned(beam, seconds)) for beam in self.manifest["beams"]]
        return np.rint(BEAM_WEIGHT * np.stack(arrivals, axis=1).conj())
