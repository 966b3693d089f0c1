"""The phases that the manifest's geometry gives."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .filter_bank import window
from .units import SPECTRA, Band

LIGHT_SPEED = 299_792_458
SIDEREAL_DAY = 86164.0905
BLOCK_FLUX = 2 * 9**2 * SPECTRA
BEAM_WEIGHT = 52


@dataclass
class Sky:
    manifest: dict[str, Any]

    @property
    def band(self) -> Band:
        return Band.of(self.manifest)

    @property
    def frequencies(self) -> NDArray[np.float64]:
        """The frequency whose phases each channel has."""
        band = self.band
        return (
            band.frequencies if self.manifest["wideband"] else np.full(band.channels, band.centre_frequency)
        )

    def turned(self, direction: Sequence[float], seconds: float) -> NDArray[np.float64]:
        start = np.array(direction)
        if self.manifest.get("pole") is None:
            return start
        pole, angle = np.array(self.manifest["pole"]), -2 * np.pi * seconds / SIDEREAL_DAY
        along = pole * (pole @ start)
        return along + (start - along) * np.cos(angle) + np.cross(pole, start) * np.sin(angle)

    def centre(self, seconds: float) -> NDArray[np.float64]:
        return self.turned(self.manifest.get("phase_centre", [0, 0, 0]), seconds)

    def shifts(self) -> NDArray[np.int_]:
        """The whole samples by which each input is delayed."""
        return np.rint(self._earliness() * self.band.sample_rate).astype(int)

    def _delays(self) -> NDArray[np.float64]:
        return np.array(
            self.manifest.get("delays", [0] * len(self.manifest["positions"]) * self.band.polarisations)
        )

    def _earliness(self) -> NDArray[np.float64]:
        return np.asarray((self._delays().max() - self._delays()) * self.manifest["wideband"])

    def phasing(self, seconds: float) -> NDArray[np.complex128]:
        """`[input][channel]`: what undoes the cables, and stops the fringes."""
        band, late = self.band, self.shifts() / self.band.sample_rate - self._earliness()
        turns = band.centre_frequency * self._delays()[:, None] + np.outer(
            late, self.frequencies - band.centre_frequency
        )
        return np.exp(2j * np.pi * turns) * self.arrival(-self.centre(seconds)).T.repeat(
            band.polarisations, axis=0
        )

    def arrival(self, direction: NDArray[np.float64]) -> NDArray[np.complex128]:
        """`[channel][antenna]`."""
        lead = np.array(self.manifest["positions"]) @ direction / LIGHT_SPEED
        return np.exp(2j * np.pi * np.outer(self.frequencies, lead))

    def block_visibilities(self, start: float, end: float) -> NDArray[np.complex128]:
        """What the sources above the horizon add in a block between two times: `[channel][2][antenna][antenna]`.

        The second of each two leaves out the smears.
        """
        positions = np.array(self.manifest["positions"])
        baselines = (positions[:, None] - positions) / LIGHT_SPEED
        band, half = self.band, self.band.block_seconds / 2
        model = np.zeros((band.channels, 2, *baselines.shape[:2]), complex)
        taps, times = window(band.channels).ravel(), np.linspace(start, end, 3)
        coherence = np.correlate(taps, taps, "full")[len(taps) - 1 :]
        step = self.centre(times[1] + half) - self.centre(times[1] - half)
        for source in self.manifest["sources"]:
            first, middle, last = (self.turned(source["direction"], at) - self.centre(at) for at in times)
            direction = self.turned(source["direction"], times[1])
            if direction[2] > 0:
                lags = abs(baselines @ direction) * band.sample_rate * self.manifest["wideband"]
                kept = np.sinc(np.multiply.outer(self.frequencies, baselines @ (last - first)))
                kept *= np.sinc(np.multiply.outer(self.frequencies, baselines @ step))
                kept *= np.interp(lags, np.arange(len(coherence)), coherence / coherence[0])
                arrival = self.arrival(middle)
                waves = BLOCK_FLUX * source["flux"] * arrival[:, :, None] * arrival[:, None, :].conj()
                model += np.stack([waves * (kept if kept.min() < 0.997 else 1), waves], axis=1)
        return model

    def beam_weights(self, seconds: float, shares: NDArray[np.float64]) -> NDArray[np.complex128]:
        """`[channel][beam][antenna]`, from `shares[channel][antenna]`."""
        arrivals = [
            self.arrival(self.turned(beam, seconds) - self.centre(seconds)) for beam in self.manifest["beams"]
        ]
        return np.rint(BEAM_WEIGHT * shares[:, None] * np.stack(arrivals, axis=1).conj())
