"""The courses that a gain may be on, which follow its steps and drifts."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

JUMP, COARSEST = 16, 0.002

# From (rows) and to (columns): still, stepped, steady, bent.
CHANCES = np.array(
    [[0.9855, 0.0005, 0.01, 0.004], [0.015, 0.905, 0, 0.08], [0, 0.04, 0.96, 0], [0, 0.04, 0.0125, 0.9475]]
)
STEPS = np.array([[0, 64, 0, 0], [0, 0, 0, 0], [0, 0, 0, 0], [0, 0, 0, 0]])
BENDS = np.array([[0, 0, 0.2, 0.1], [0, 0, 0, 0.1], [0, 0, 0, 0], [0, 0, 0, 0.01]])
FIRST_CHANCES = np.array([[0.6988], [0.001], [0.3], [0.0002]])
MOVES = np.array([0, 0, 1, 1])

Complex = NDArray[np.complex128]
Real = NDArray[np.float64]


@dataclass
class Courses:
    """Each ends in `[course][antenna]`, or in `[antenna]` once they are merged."""

    state: Complex
    """`[2]`: the gain and its slope."""
    covariance: Real
    """`[2][2]`"""
    chance: Real

    @classmethod
    def new(cls, gain: Complex, variance: Real, seconds: float) -> "Courses":
        state, covariance = np.zeros((2, 4, len(gain)), complex), np.zeros((2, 2, 4, len(gain)))
        state[0], covariance[0, 0] = gain, variance
        covariance[1, 1, 2] = 0.04 * np.minimum(variance, COARSEST * abs(gain) ** 2) / seconds**2
        covariance[1, 1, 3] = abs(0.1 * gain / seconds) ** 2
        return cls(state, covariance, np.tile(FIRST_CHANCES, len(gain)))

    def where(self, is_own: NDArray[np.bool_], other: "Courses") -> "Courses":
        pairs = zip(vars(self).values(), vars(other).values(), strict=True)
        return Courses(*(np.where(is_own, own, others) for own, others in pairs))

    def after(self, seconds: Real) -> "Courses":
        one, change = np.ones_like(seconds), self.state[1] / self.state[0] * seconds
        step = np.array([[one, seconds], [one * 0, one]])
        covariance = np.einsum("ija,jkca,lka->ilca", step, self.covariance, step)
        return Courses(
            self.state * np.exp(change.real.clip(-1, 1) + 1j * change.imag), covariance, self.chance
        )

    def merged(self) -> "Courses":
        shares = self.chance / self.chance.sum(axis=-2, keepdims=True)
        mean = (self.state * shares).sum(axis=-2, keepdims=True)
        apart = self.state - mean
        covariance = ((self.covariance + (apart[:, None] * apart.conj()).real) * shares).sum(axis=-2)
        return Courses(mean[..., 0, :], covariance, self.chance.sum(axis=-2))

    def verdict(self) -> "Courses":
        return replace(self, chance=(self.chance - 0.07).clip(0) ** 1.5).merged()

    def _changed(self, noise: Real, seconds: Real) -> "Courses":
        """Each course takes in the ways that lead to it, which are `[to][from][antenna]`."""
        kept = np.array([np.ones(4), MOVES])[:, :, None, None]
        covariance = self.covariance[:, :, None] * kept * kept[:, None]
        covariance[0, 0] += STEPS.T[..., None] * noise
        covariance[1, 1] += BENDS.T[..., None] * noise / seconds**2
        return Courses(self.state[:, None] * kept, covariance, CHANCES.T[..., None] * self.chance).merged()

    def take_in(self, gain: Complex, variance: Real, gap: Real, wander: Real) -> "Courses":
        """A fit whose middle is `gap` seconds after the last one's."""
        old = self._changed(np.minimum(variance, COARSEST * abs(self.state[0, 0]) ** 2), gap).after(gap)
        old.covariance[0, 0] += wander
        step, total = gain - old.state[0], old.covariance[0, 0] + variance
        surprise, shares = abs(step) ** 2 / total, old.covariance[0] / total
        corrected = Courses(
            old.state + shares * step,
            old.covariance - shares[:, None] * old.covariance[0],
            old.chance * np.exp(-surprise.clip(max=3 * JUMP)) / total,
        )
        ratio, expected = gain / old.state[0], old.merged().state[0]
        jumped = Courses(old.state * ratio, np.zeros_like(old.covariance), old.chance)
        jumped.covariance[0, 0], jumped.covariance[1, 1] = variance, old.covariance[1, 1] * abs(ratio) ** 2
        jump = abs(gain - expected)
        jumped.covariance[1, 1, 3] += (jump <= 0.2 * abs(expected)) * (jump / gap / 2) ** 2
        new = jumped.where((surprise > JUMP).min(axis=0), corrected)
        return replace(new, chance=(new.chance / new.chance.sum(axis=0)).clip(1e-6))
