"""Makes antennas' voltages without the product's generator, and observes them."""

import json
import shutil
import subprocess
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from model.calibration import QUALITY
from model.search import CANDIDATE
from model.units import BLOCK_SAMPLES, CHANNELS

DISPERSION = 4.148808e15
LIGHT_SPEED = 299_792_458

# At this time right ascension 280.4606 is on the meridian of longitude 0.
SITE = "latitude = 0\nlongitude = 0\nstart = 2000-01-01T12:00:00Z\n"
ZENITH = "ra = 280.4606, dec = 0"

FRAME = 1024
"""Bursts are drawn as spectra of this many samples, so four times as fine as a channel and as a beam's value."""

READ_SINKS = "manifest,candidates,verdicts,gains,gain_quality,weights_0,summed_0,beam_0,visibilities_*"
"""The dumps are most of what is saved, and `verdicts` tells what they hold."""

Voltages = NDArray[np.complex64]


@dataclass(frozen=True)
class Band:
    rate: float = 2.5e6
    centre: float = 150e6

    @property
    def channels(self) -> NDArray[np.float64]:
        return self.centre + (np.arange(CHANNELS) - 128) * self.rate / CHANNELS

    @property
    def block_seconds(self) -> float:
        return BLOCK_SAMPLES / self.rate

    def frequencies(self, samples: int) -> NDArray[np.float64]:
        return self.centre + np.fft.fftfreq(samples, 1 / self.rate)

    def delay(self, measure: float, frequency: Any) -> Any:
        return DISPERSION * measure * (frequency**-2 - self.channels[-1] ** -2)


BAND = Band()


@dataclass(frozen=True)
class Burst:
    """Noise of `power` times an antenna's, whose middle reaches the top channel at `time`."""

    time: float
    measure: float
    width: float
    power: float
    lowest: float = 0
    highest: float = np.inf


def noise(random: np.random.Generator) -> Voltages:
    """A block with the power of one antenna's noise, or its spectrum."""
    return random.standard_normal(2 * BLOCK_SAMPLES, np.float32).view(np.complex64)


def sky(
    random: np.random.Generator, bursts: Iterable[Burst], block: int, band: Band, floor: float
) -> Voltages:
    """A block of the bursts, over steady noise of power `floor`."""
    frame, frequencies = FRAME / band.rate, band.frequencies(FRAME)
    starts = block * band.block_seconds + frame * np.arange(BLOCK_SAMPLES // FRAME)[:, None]
    power = np.full((len(starts), FRAME), floor, np.float32)
    for burst in bursts:
        first = burst.time - burst.width / 2 + band.delay(burst.measure, frequencies)
        if first.min() < starts[-1, 0] + frame and starts[0, 0] < first.max() + burst.width:
            overlap = np.minimum(starts + frame, first + burst.width) - np.maximum(starts, first)
            is_lit = (burst.lowest <= frequencies) & (frequencies <= burst.highest)
            power += burst.power * is_lit * overlap.clip(0) / frame
    spectra = noise(random).reshape(power.shape) * np.sqrt(power)
    return np.fft.ifft(spectra, norm="ortho").astype(np.complex64).ravel()


@dataclass
class Night:
    """The sinks of an array of up to ten antennas."""

    folder: Path

    def sink(self, name: str, dtype: DTypeLike, *shape: int) -> NDArray[Any]:
        return np.fromfile(self.folder / f"{name}.bin", dtype).reshape(-1, *shape)

    @property
    def manifest(self) -> dict[str, Any]:
        return dict(json.loads((self.folder / "manifest.bin").read_text()))

    @property
    def antennas(self) -> int:
        return len(self.manifest["positions"])

    @property
    def pulses(self) -> NDArray[np.void]:
        """Doubtful ones too."""
        candidates = self.sink("candidates", CANDIDATE)
        return np.asarray(candidates[candidates["confirmed"] > 0])

    @property
    def weights(self) -> NDArray[np.uint8]:
        return self.sink("weights_0", "u1", self.antennas, CHANNELS)

    @property
    def summed(self) -> NDArray[np.uint8]:
        return self.sink("summed_0", "u1", self.antennas, CHANNELS)

    @property
    def gains(self) -> NDArray[np.complex64]:
        return self.sink("gains", "<c8", self.antennas, CHANNELS)

    @property
    def qualities(self) -> NDArray[np.void]:
        return self.sink("gain_quality", QUALITY, self.antennas, CHANNELS)

    def fluxes(self, integration: int) -> NDArray[np.complex128]:
        """`[channel][baseline]` in fractions of an antenna's noise, and NaN where nothing was summed."""
        length, (i, j) = self.manifest["integration_blocks"], np.tril_indices(self.antennas)
        weights = self.summed[integration * length :][:length]
        blocks = (weights[:, i] & weights[:, j]).sum(axis=0).T
        sums = np.array([self.sink(f"visibilities_{c}", "<c8", len(i))[integration] for c in range(CHANNELS)])
        return np.asarray(sums * (1 / np.where(blocks > 0, blocks, np.nan) / self.manifest["block_flux"]))


def observe(
    kahn: Path,
    folder: Path,
    blocks: int,
    voltages: Callable[[int], Sequence[Voltages]],
    *,
    positions: Sequence[Sequence[float]] | None = None,
    settings: str = "",
    beams: str = f"{{ {ZENITH} }}",
    flags: str = "",
    band: Band = BAND,
) -> Night:
    """`voltages(block)` gives every antenna's. By default they are so close that the zenith reaches all at once."""
    keys = {"HDR_SIZE": 4096, "UTC_START": "2000-01-01-12:00:00", "NBIT": 8, "NDIM": 2}
    keys |= {"FREQ": band.centre / 1e6, "BW": band.rate / 1e6, "TSAMP": 1e6 / band.rate}
    header = "".join(f"{key} {value}\n" for key, value in keys.items()).encode().ljust(4096, b"\0")
    (folder / "in").mkdir(parents=True)
    for block in range(blocks):
        antennas = voltages(block)
        for antenna, samples in enumerate(antennas):
            parts = np.rint(16 * samples.astype(np.complex64).view(np.float32)).clip(-127, 127)
            with (folder / f"in/antenna_{antenna}.dada").open("ab") as file:
                file.write(header * (block == 0) + parts.astype(np.int8).tobytes())
    positions = positions or [[number % 3, number // 3, 0] for number in range(len(antennas))]
    listed = ", ".join(
        f'{{ position = {list(position)}, input = {{ kind = "recording", path = "in/antenna_{number}.dada" }} }}'
        for number, position in enumerate(positions)
    )
    tuning = f"sample_rate = {band.rate}\ncentre_frequency = {band.centre}\n"
    (folder / "array.toml").write_text(
        f"{SITE}{tuning}beams = [{beams}]\nantennas = [{listed}]\n{settings}\n"
    )
    for words in (
        f"observe --array array.toml --workers 1 --threads 2 {flags}",
        f"export observation out --sink {READ_SINKS} --no-sync",
    ):
        subprocess.run([kahn, *words.split(), "--store", "store"], cwd=folder, check=True, timeout=300)
    shutil.rmtree(folder / "in")
    shutil.rmtree(folder / "store")
    return Night(folder / "out")
