"""Applying gains, fitting them, and following them from one integration to the next."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .sky import BLOCK_FLUX
from .units import SPECTRA

SCALE = np.float32(9) / (np.float32(16) * np.float32(14.277))
QUALITY = np.dtype([("error", "<f4"), ("weight", "<u2"), ("beam_weight", "<u2")])
UNSOLVED = np.array((np.inf, 1, 256), QUALITY)
SATURATED = 50 * 2 * SPECTRA * (16 * 14.277) ** 2
GOOD, USABLE, JUMP, DRIFT = 0.1**2, 0.25**2, 16, 1e-5

Complex = NDArray[np.complex128]
Real = NDArray[np.float64]


def apply(voltages: Complex, gains: Complex, is_passed: NDArray[np.bool_], phases: Complex) -> Complex:
    """Calibrates and requantizes one antenna's block, in `f32` and with no fused operation."""
    gain_re, gain_im = gains.real.astype(np.float32), gains.imag.astype(np.float32)
    size = is_passed * SCALE / (gain_re * gain_re + gain_im * gain_im)
    factor_re, factor_im = (gain_re * size)[:, None], (-gain_im * size)[:, None]
    cos, sin = phases.real.astype(np.float32)[:, None], phases.imag.astype(np.float32)[:, None]
    factor_re, factor_im = factor_re * cos - factor_im * sin, factor_re * sin + factor_im * cos
    re, im = voltages.real.astype(np.float32), voltages.imag.astype(np.float32)
    parts = np.stack([re * factor_re - im * factor_im, re * factor_im + im * factor_re], axis=-1)
    return np.rint(parts).clip(-127, 127).astype(np.float64).view(np.complex128)[..., 0]


@dataclass
class Fit:
    """By antenna. One with no block has no power."""

    gain: Complex
    variance: Real
    power: Real
    misfit: Real

    @property
    def is_usable(self) -> NDArray[np.bool_]:
        square = abs(self.gain) ** 2
        return (self.variance <= USABLE * square) & (self.power <= 40 * square)


def fit(visibilities: Complex, blocks: NDArray[np.int_], model: Complex, applied: Complex) -> Fit:
    """One channel's, in `f64`. All but the `applied` gains are `[antenna][antenna]`."""
    power = visibilities.diagonal().real / (blocks.diagonal().clip(1) * BLOCK_FLUX)
    present, square = np.count_nonzero(power), abs(applied) ** 2
    if present < 3 or not model.any():
        return Fit(applied, np.full(len(power), np.inf), power * square, power * 0)
    inverse = _divide(1, power)
    weights = np.outer(inverse, inverse) * (1 - np.eye(len(power)))
    projected, expected = weights * visibilities * model.conj(), weights * blocks * abs(model) ** 2
    residual = np.sqrt(power).astype(complex)
    for done in range(1, 1001):
        divisor = expected @ abs(residual) ** 2
        update = _divide(projected @ residual, divisor)
        change = np.linalg.norm(update - residual) / np.linalg.norm(residual)
        if done >= 8 and change < 1e-4:
            break
        scaled = update * np.sqrt(np.linalg.norm(residual) / np.linalg.norm(update))
        residual = scaled if done < 8 else (residual + scaled) / 2
    thermal = BLOCK_FLUX**2 / SPECTRA
    left = (weights * abs(visibilities) ** 2 / blocks.clip(1)).sum(axis=1) - abs(update) ** 2 * divisor
    misfit = left.clip(0) / ((present - 3 + 1 / present) * thermal)
    variance = _divide(misfit.clip(1) * thermal, divisor) + abs(20 * change * update) ** 2
    return Fit(update * applied, np.where(divisor > 0, variance * square, np.inf), power * square, misfit)


@np.errstate(all="ignore")
def were_wrong(applied: Complex, quality: NDArray[np.void], new: Fit) -> NDArray[np.bool_]:
    """Hindsight on one channel's applied gains."""
    stated, ratio = quality["error"].astype(float), new.gain / applied
    errors = np.sqrt(stated**2 + new.variance / abs(applied) ** 2)
    allowed = np.maximum(0.2, np.where(stated > 0.1, 7, 5) * errors)
    is_judged = (quality["weight"] == 1) & np.isfinite(allowed) & (new.power > 0)
    voters, shared = is_judged & new.is_usable, np.sign(ratio)
    if np.count_nonzero(voters) >= 3:
        distance = 0
        for _ in range(4):
            shared = np.sign((np.sign(ratio) / (allowed**2 / 4 + distance**2))[voters].sum())
            distance = abs(ratio - shared)
    return np.asarray(is_judged & (abs(ratio - shared) > allowed))


class Estimates:
    """What is known of one channel's gains. It leaves out the rules that take a minute or more to matter."""

    def __init__(self, antennas: int) -> None:
        self.gain, self.power = np.ones(antennas, complex), np.zeros(antennas)
        self.variance, self.misfit, self.doubt = np.full(antennas, np.inf), np.inf, 0.0

    @np.errstate(all="ignore")
    def update(self, new: Fit, seconds: float) -> None:
        relative, is_usable = new.variance / abs(new.gain) ** 2, new.is_usable
        if np.count_nonzero(is_usable) < 3:
            return
        misfit, both = float(np.median(new.misfit[is_usable])), is_usable & (self.variance <= USABLE)
        if both.any():
            louder = (new.power / self.power)[both]
            excess = abs(new.gain / self.gain)[both] / np.sqrt(louder) - 1.02
            is_keener = np.median(excess / np.sqrt(self.variance + relative)[both]) > 2
            if misfit > 4 * max(self.misfit, 1) or (np.median(louder) > 1 and is_keener):
                self.doubt += seconds
                return

        def surprise(turn: complex) -> Real:
            spread = self.variance * abs(self.gain) ** 2 + new.variance
            return np.asarray(abs(new.gain * turn - self.gain) ** 2 / spread)

        pulls = np.sign(self.gain * new.gain.conj())[both]
        turn = np.sign(pulls.sum()) if both.any() else 1
        for _ in range(3 * both.any()):
            turn = np.sign((pulls / (JUMP + surprise(turn)[both])).sum())
        self.variance += DRIFT * (seconds + self.doubt) if both.any() else np.inf
        self.misfit, self.doubt = misfit, 0

        self.variance[(new.power > 0) & (surprise(turn) > JUMP)] = np.inf
        share = np.where(self.variance <= USABLE, self.variance / (self.variance + relative), 1)
        self.gain[is_usable] += (share * (new.gain * turn - self.gain))[is_usable]
        self.variance[is_usable], self.power[is_usable] = (share * relative)[is_usable], new.power[is_usable]
        self.gain *= np.sign(self.gain[self.variance <= USABLE].sum()).conj()

    def solutions(self) -> tuple[Complex, NDArray[np.void]]:
        is_known, is_good = self.variance <= USABLE, self.variance <= GOOD
        is_applied = is_good | is_known & (abs(self.gain - 1) ** 2 > 4 * self.variance)
        qualities = np.full(len(self.gain), UNSOLVED)
        qualities["error"][is_known] = np.sqrt(self.variance[is_known])
        qualities["weight"][is_applied & ~is_good] = 0
        if is_applied.any():
            noise = self.power / abs(self.gain) ** 2
            shares = (1.25 * np.median(noise[is_known]) / noise[is_applied]).clip(max=1)
            qualities["beam_weight"][is_applied] = np.rint(256 * shares)
        if is_good.any():
            qualities[~is_known] = (np.inf, 0, 0)
        return np.where(is_applied, self.gain, 1), qualities


def _divide(dividend: Any, divisor: Real) -> NDArray[Any]:
    return np.where(divisor > 0, dividend / np.where(divisor > 0, divisor, 1), 0)
