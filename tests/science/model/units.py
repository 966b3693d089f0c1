"""An observation's sizes. The constants are those of the default band."""

from dataclasses import dataclass
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

CHANNELS = 256
SPECTRA = 1024
BLOCK_SAMPLES = CHANNELS * SPECTRA
STATION_ANTENNAS = 10

VALUE_SPECTRA = 16
BLOCK_VALUES = SPECTRA // VALUE_SPECTRA


@dataclass(frozen=True)
class Band:
    sample_rate: float = 2.5e6
    centre_frequency: float = 150e6
    channels: int = CHANNELS
    polarisations: int = 1

    @classmethod
    def of(cls, manifest: dict[str, Any]) -> Self:
        return cls(**{key: manifest[key] for key in cls.__annotations__ if key in manifest})

    @property
    def block_samples(self) -> int:
        return self.channels * SPECTRA

    @property
    def block_seconds(self) -> float:
        return self.block_samples / self.sample_rate

    @property
    def value_seconds(self) -> float:
        return self.block_seconds / BLOCK_VALUES

    @property
    def frequencies(self) -> NDArray[np.float64]:
        steps = np.arange(self.channels, dtype=np.float64) - self.channels // 2
        return self.centre_frequency + steps * self.sample_rate / self.channels


DEFAULT = Band()
BLOCK_SECONDS = DEFAULT.block_seconds
