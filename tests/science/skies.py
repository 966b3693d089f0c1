"""Arrays and skies with diffuse emission, and a correlator that hears them. Lengths are in wavelengths."""

import kahn
import numpy as np
from kahn.radio import SOLUTION
from numpy.typing import NDArray

PIXELS = 160
AXIS = np.linspace(-1, 1, PIXELS)
EAST, NORTH = np.meshgrid(AXIS, AXIS)
UP = np.sqrt((1 - EAST**2 - NORTH**2).clip(0))
DIRECTIONS = np.stack([EAST, NORTH, UP], axis=-1)

BLOCK_FLUX = 2 * 9**2 * 1024

Array = NDArray[np.float64]
Covariance = NDArray[np.complex128]


def layout(kind: str, count: int, random: np.random.Generator) -> Array:
    """Antennas' places, no nearer than 0.8."""
    side = np.sqrt(count)

    def place(number: int) -> Array:
        match kind:
            case "even":
                return random.uniform(-1, 1, 2) * max(16, side)
            case "compact":
                return random.uniform(-1, 1, 2) * max(5, 0.75 * side)
            case "core" if number < 0.75 * count:
                return random.normal(0, 0.45 * side, 2)
            case "core":
                return random.uniform(-100, 100, 2)
            case "grid":
                return 3 * np.array(divmod(number, round(side)), float)
            case "stations":
                return 40 * np.array(divmod(number % 4, 2)) + random.normal(0, 0.3 * side, 2)
            case "arms":
                angle, radius = number % 3 * 2.1 + random.normal(0, 0.2), 60 ** random.random()
                return radius * np.array([np.cos(angle), np.sin(angle)])
        raise ValueError(kind)

    places = np.empty((0, 2))
    while len(places) < count:
        new = place(len(places))
        if (np.hypot(*(places - new).T) > 0.8).all():
            places = np.vstack([places, new])
    return places


def direction(random: np.random.Generator) -> Array:
    level = random.uniform(-0.55, 0.55, 2)
    return np.append(level, np.sqrt(1 - level @ level))


def emission(kind: str, calibrator: Array, random: np.random.Generator) -> Array:
    """Each pixel's share. Half of the bands go through the calibrator, as the Galaxy does through Cygnus A."""

    def across(one: Array) -> Array:
        other = np.cross(one, random.normal(size=3))
        return np.asarray(other / np.linalg.norm(other))

    def band() -> Array:
        pole = across(calibrator if random.random() < 0.5 else direction(random))
        width, bulge = np.radians(random.uniform(1.5, 8)), np.exp((DIRECTIONS @ across(pole) - 1) / 0.37)
        return np.asarray(np.exp(-((DIRECTIONS @ pole / width) ** 2) / 2) * (1 + 4 * bulge))

    def field(slope: float) -> Array:
        waves = np.hypot(*np.meshgrid(*[np.fft.fftfreq(PIXELS)] * 2))
        waves[0, 0] = np.inf
        values = np.fft.ifft2(np.fft.fft2(random.normal(size=UP.shape)) * waves ** (-slope / 2)).real
        return np.asarray(np.exp(values / values.std()))

    def shell(radius: float) -> Array:
        angles = np.arccos((DIRECTIONS @ direction(random)).clip(-1, 1))
        return np.asarray(np.exp(-(((angles - radius) / np.radians(3)) ** 2) / 2))

    match kind:
        case "band":
            brightness = band()
        case "field":
            brightness = field(random.uniform(2.2, 3))
        case "clouds":
            sizes = np.radians(random.uniform(2, 15, 8))
            clouds = [
                random.random() * np.exp((DIRECTIONS @ direction(random) - 1) / it**2) / it for it in sizes
            ]
            brightness = np.sum(clouds, axis=0)
        case "shells":
            brightness = np.sum([shell(it) for it in np.radians(random.uniform(10, 60, 3))], axis=0)
        case "galaxy":
            brightness = (0.15 + band()) * np.sqrt(field(random.uniform(1.8, 3.5)))
        case _:
            raise ValueError(kind)
    seen = brightness * UP**0.6
    return np.asarray(seen / seen.sum())


def of_source(places: Array, towards: Array) -> Covariance:
    voltages = np.exp(2j * np.pi * places @ towards[:2])
    return np.outer(voltages, voltages.conj())


def of_emission(places: Array, shares: Array) -> Covariance:
    """Pixels are blurred, so that long baselines do not see their grid."""
    east, north = np.exp(2j * np.pi * places.T[..., None] * AXIS).astype(np.complex64)
    voltages = (north[:, :, None] * east[:, None, :] * np.sqrt(shares, dtype="f4")).reshape(len(places), -1)
    squares = np.square(places[:, None] - places).sum(axis=-1)
    return np.asarray(voltages @ voltages.conj().T * np.exp(-squares / (2 * (PIXELS / 7) ** 2)))


class Correlator(kahn.Stage):
    """Draws one channel's sums for Gaussian voltages, from a file of their covariances in each integration."""

    solutions = kahn.In(SOLUTION, -1, element="solution")

    def __init__(self, path, antennas, blocks, seed):
        self.path, self.antennas, self.blocks, self.seed = path, antennas, blocks, seed
        self.measured = kahn.Out(np.complex64, antennas * (antennas + 1) // 2, element="cf32")
        self.presence = kahn.Out(np.uint64, (antennas, blocks // 64))

    def start(self, state):
        state.count = 0

    def reads(self, state):
        return [self.solutions] * (state.count >= 2)

    def fire(self, state, solutions):
        covariances, size, samples = np.load(self.path, mmap_mode="r"), self.antennas, 1024 * self.blocks
        if state.count == len(covariances):
            raise kahn.End
        random = np.random.default_rng([self.seed, state.count])
        # Bartlett's decomposition of Wishart's distribution.
        draws = np.tril(random.normal(0, np.sqrt(0.5), (size, 2 * size)).view(complex), -1)
        draws += np.diag(np.sqrt(random.gamma(samples - np.arange(size))))
        root = np.linalg.cholesky(covariances[state.count]) @ draws
        if solutions is not None:
            root /= solutions["gain"][:, None]
        sums = root @ root.conj().T * BLOCK_FLUX / 1024
        self.measured.write(sums[np.tril_indices(size)].astype(np.complex64))
        self.presence.write(np.full(self.presence.shape, 2**64 - 1, np.uint64))
        state.count += 1
