"""The lines through gains' fits, which follow their drifts."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

JUMP, DRIFT, MEMORY = 16, 1e-5, 0.8

Complex = NDArray[np.complex128]
Real = NDArray[np.float64]


@dataclass
class Lines:
    """By antenna. One with no line has a gain of 0."""

    gain: Complex
    rate: Complex
    trend: Complex
    odds: Real
    covariance: Real
    """`[2][2][antenna]`: of the gain's logarithm, and of the rate."""

    @classmethod
    def none(cls, antennas: int) -> "Lines":
        gain, rate, trend = np.zeros((3, antennas), complex)
        return cls(gain, rate, trend, np.zeros(antennas), np.zeros((2, 2, antennas)))

    def where(self, is_own: NDArray[np.bool_], other: "Lines") -> "Lines":
        pairs = zip(vars(self).values(), vars(other).values(), strict=True)
        return Lines(*(np.where(is_own, own, others) for own, others in pairs))

    def after(self, seconds: Any) -> "Lines":
        one, change = np.ones(len(self.gain)), self.rate * seconds
        step = np.array([[one, one * seconds], [one * 0, one]])
        covariance = np.einsum("ija,jka,lka->ila", step, self.covariance, step)
        covariance[0, 0] += DRIFT * seconds
        gain = self.gain * np.exp(change.real.clip(-1, 1) + 1j * change.imag)
        return replace(self, gain=gain, covariance=covariance)

    def take_in(
        self, gain: Complex, variance: Real, seconds: float, age: Real, missed: Complex, spread: Real
    ) -> "Lines":
        """The mean was `missed` standard errors from each fit, and their difference had the variance `spread`."""
        line = self.after(age - seconds / 2)
        step, noise = gain / line.gain - 1, variance / abs(line.gain) ** 2
        total = line.covariance[0, 0] + noise
        surprise = step / np.sqrt(total)

        def anew(old: Lines, of_rate: Any) -> Lines:
            zero = np.zeros(len(gain))
            covariance = np.array([[variance / abs(gain) ** 2, zero], [zero, old.covariance[1, 1] + of_rate]])
            return replace(old, gain=gain, trend=zero.astype(np.complex128), covariance=covariance)

        won = (abs(missed) ** 2).clip(max=JUMP) - abs(surprise) ** 2
        won += np.log(spread / (total * abs(line.gain) ** 2))
        trend = line.trend * MEMORY + surprise
        faded = line.covariance * (abs(trend) ** 2 * (1 - MEMORY**2) / 1.5).clip(1.05)
        shares = faded[0] / (faded[0, 0] + noise)
        moved = Lines(
            line.gain * (1 + shares[0] * step),
            line.rate + shares[1] * step,
            trend,
            (line.odds + won).clip(0, 12),
            faded - shares[:, None] * faded[0],
        )
        jumped = anew(line, (abs(step) <= 0.2) * abs(step / age / 2) ** 2)
        first = anew(Lines.none(len(gain)), (0.1 / seconds) ** 2)
        is_first = (self.gain == 0) | (line.covariance[0, 0] > 1)
        return first.where(is_first, jumped.where(abs(surprise) ** 2 > JUMP, moved)).after(seconds / 2)

    def follow(self, mean: Complex, of_mean: Real, ahead: Any, unmeasured: Any) -> tuple[Complex, Real]:
        """The gains so many seconds `ahead`, and what they add to the relative variances of the means."""
        line = self.after(ahead)
        distance, variance = abs(line.gain / mean - 1) ** 2, line.covariance[0, 0]
        odds = np.maximum(self.odds, distance / variance) - variance / 0.0025
        share = np.rint(2 * (odds - 2)).clip(0, 4) / 4
        doubt = (1 - share) * distance + 1.15 * (variance - DRIFT * ahead) - of_mean
        doubt += abs(self.rate * unmeasured) ** 2
        is_used = (self.gain != 0) & (share > 0)
        return np.where(is_used, mean + (line.gain - mean) * share, mean), np.where(is_used, share * doubt, 0)
