"""Applying gains, fitting them, and following them from one integration to the next."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .drift import JUMP, Courses
from .sky import BLOCK_FLUX
from .units import SPECTRA

SCALE = np.float32(9) / (np.float32(16) * np.float32(14.277))
QUALITY = np.dtype([("error", "<f4"), ("weight", "<u2"), ("beam_weight", "<u2")])
UNSOLVED = np.array((np.inf, 1, 256), QUALITY)
SATURATED = 50 * 2 * SPECTRA * (16 * 14.277) ** 2
GOOD, RIPE, USABLE, LOOSEST = 0.1**2, 0.02, 0.25**2, 0.16
DRIFT, STEADY_DRIFT, MEMORY, CERTAIN = 1e-5, 1e-3, 0.8, 3.5
THERMAL = BLOCK_FLUX**2 / SPECTRA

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
    excess: Real = field(default_factory=lambda: np.zeros((3, 1)))
    """Its sizes, their variances, and how those grow with them."""

    @property
    def is_usable(self) -> NDArray[np.bool_]:
        square = abs(self.gain) ** 2
        return (self.variance <= USABLE * square) & (self.power <= 40 * square)


@dataclass
class Sums:
    """Of one integration or several, as if no gain had been applied. The first two are `[antenna][antenna]`."""

    projected: Complex
    expected: Real
    power: Real
    blocks: Real
    squares: Real
    terms: Real
    flux: Real
    lost: Real
    """`[antenna][antenna]`: what a baseline that was weighed down adds to the gains' leaks."""

    @classmethod
    def of(cls, visibilities: Complex, blocks: NDArray[np.int_], models: Complex, applied: Complex) -> "Sums":
        """`models` has the model with its smears, and without."""
        model, whole = models
        visibilities = visibilities * np.outer(applied, applied.conj())
        power = visibilities.diagonal().real / BLOCK_FLUX
        inverse, present = _divide(blocks.diagonal(), power), np.count_nonzero(power)
        weights = np.outer(inverse, inverse) * (1 - np.eye(len(power))) * (present >= 3 and model.any())
        between = whole * (weights > 0) / BLOCK_FLUX
        square = between @ between
        flux = _divide(np.trace(square @ between).real, np.trace(square).real * (present - 2))
        return cls(
            weights * visibilities * model.conj(),
            weights * blocks * abs(model) ** 2,
            power,
            blocks.diagonal().astype(float),
            (weights * abs(visibilities) ** 2 / blocks.clip(1)).sum(axis=1),
            (present - 1.0) * (power > 0),
            flux.clip(0) * blocks.diagonal(),
            0 * weights,
        )

    def __add__(self, other: "Sums") -> "Sums":
        return Sums(
            *(own + more for own, more in zip(vars(self).values(), vars(other).values(), strict=True))
        )

    @np.errstate(all="ignore")
    def responses(
        self, applied: Complex, quality: NDArray[np.void], own: Fit, noise: float
    ) -> tuple[Complex, Real]:
        """What the band's check gets of this channel: distances from 1, and their weights. `noise` is the misfit's unit."""
        is_trusted = is_solved(quality) & (
            own.power.any() and np.median(own.misfit[own.power > 0]) <= 4 * noise
        )
        is_trusted &= ~were_wrong(applied, quality, own, or_doubtful=True)
        square = abs(applied) ** 2
        divisor = self.expected @ (square * is_trusted) * square
        distances = self.projected @ (applied * is_trusted) * applied.conj() / divisor - 1
        common = (self.terms - 1) * self.flux * square / self.power
        variances = noise * (1 + common) * THERMAL / divisor + quality["error"].astype(float) ** 2
        variances = variances.clip(abs(distances / 15) ** 2)
        is_made = is_solved(quality) & (divisor > 0)
        errors = 0.04 * 2 ** (np.rint(8 * np.log2(np.sqrt(variances) / 0.04)).clip(-56, 70) / 8)
        steps = np.rint((8 * distances / errors).view(float)).clip(-128, 127).view(complex)
        return np.where(is_made, steps * errors / 8, 0), np.where(is_made, errors**-2, 0)

    @np.errstate(all="ignore")
    def settle(self, applied: Complex, priors: Real) -> tuple[Complex, Real, float, Real]:
        """In `f64`. The rounds work on what is left after the `applied` gains."""
        power, square = _divide(self.power, self.blocks), abs(applied) ** 2
        projected = self.projected * np.outer(applied.conj(), applied)
        expected = self.expected * np.outer(square, square)
        update, divisor, change = _settle(projected, expected, np.sqrt(power / square).astype(complex))
        both = np.outer(update.conj(), update)
        totals = abs(update) ** 2 * divisor / THERMAL
        ratios, turns = _tie(projected * both / THERMAL, expected * abs(both) ** 2 / THERMAL, totals, priors)
        if (turns != 1).any():
            update, divisor, change = _settle(projected, expected, update * turns)
        return update, divisor, change, ratios

    @np.errstate(all="ignore")
    def fit(self, applied: Complex, priors: Real) -> Fit:
        power, square = _divide(self.power, self.blocks), abs(applied) ** 2
        if not self.expected.any():
            return Fit(applied, np.full(len(power), np.inf), power, power * 0)
        update, divisor, change, ratios = self.settle(applied, priors)
        freedom = self.terms - 2 + 1 / np.count_nonzero(power)
        misfit = (self.squares - abs(update) ** 2 * divisor).clip(0) / (freedom * THERMAL) * (divisor > 0)
        own = _divide(misfit.clip(1) * THERMAL, divisor)
        keenness = (abs(update) ** 2 * square / power)[power > 0].mean()
        sky, thermal = (keenness * _divide(self.flux, self.blocks)).clip(max=1), _divide(THERMAL, divisor)
        common = (np.count_nonzero(power) - 2) * sky
        shared = _divide((ratios - 1).clip(0) * (1 + common / 2) ** 2 * own, abs(update) ** 2)
        variance = (own + common * thermal + (shared + (20 * change) ** 2) * abs(update) ** 2) * square
        leverage = ratios.clip(1) * thermal / np.maximum(abs(update) ** 2, thermal)
        noise = (1 - sky) ** 2 * leverage
        excess = np.array([misfit * leverage - noise, noise**2 / freedom, 2 * noise / freedom])
        gain = update * applied * (1 + (ratios > 2) * shared.clip(max=LOOSEST) / 2)
        return Fit(
            gain, np.where((divisor > 0) & (shared <= LOOSEST), variance, np.inf), power, misfit, excess
        )


def _settle(projected: Complex, expected: Real, residual: Complex) -> tuple[Complex, Real, float]:
    for done in range(1, 1001):
        divisor = expected @ abs(residual) ** 2
        update = _divide(projected @ residual, divisor)
        change = np.linalg.norm(update - residual) / np.linalg.norm(residual)
        if done >= 8 and change < 1e-4:
            break
        scaled = update * np.sqrt(np.linalg.norm(residual) / np.linalg.norm(update))
        residual = scaled if done < 8 else (residual + scaled) / 2
    return update, divisor, float(change)


def _tie(products: Complex, weights: Real, totals: Real, priors: Real) -> tuple[Real, Complex]:
    """By what the others' errors multiply each variance, and the turns that settle the phases. Up to 64 antennas."""
    all_ratios, all_turns = np.zeros(len(priors)), np.ones(len(priors), complex)
    has = weights.any(axis=1)
    products, weights = products[np.ix_(has, has)], weights[np.ix_(has, has)]
    totals = totals[has]
    diagonal = np.diag(2 * weights.sum(axis=1) + 0.25 / len(totals))
    phases, amplitudes = np.linalg.inv(diagonal - 2 * weights), np.linalg.inv(diagonal + 2 * weights)
    anchor = np.argmin(1 / totals + priors[has].clip(max=1))
    says = 1 / (phases.diagonal() - 2 * phases[anchor] + phases[anchor, anchor]).clip(2 / totals[anchor])
    centre = np.eye(len(totals)) - says / says.sum()
    of_phase, turns = (centre @ phases @ centre.T).diagonal(), np.ones(len(totals), complex)
    for _ in range(24):
        steps = centre @ phases @ (2 * turns.conj() * (products @ turns)).imag
        if not (abs(steps[of_phase < 1]) > 1e-3).any():
            break
        turns *= np.sign(1 + 1j * steps)
    all_ratios[has], all_turns[has] = (of_phase + amplitudes.diagonal()) * totals, turns
    return all_ratios, all_turns


@np.errstate(all="ignore")
def were_wrong(
    applied: Complex, quality: NDArray[np.void], new: Fit, *, or_doubtful: bool = False
) -> NDArray[np.bool_]:
    """Hindsight on one channel's applied gains."""
    stated, ratio = quality["error"].astype(float), new.gain / applied
    errors = np.sqrt(stated**2 + new.variance / abs(applied) ** 2)
    noise = np.where(stated > 0.1, 7, CERTAIN if or_doubtful else 5) * errors
    allowed = np.hypot(0.1, noise) if or_doubtful else np.maximum(0.2, noise)
    is_judged = (quality["weight"] == 1) & np.isfinite(allowed) & (new.power > 0)
    voters, shared = is_judged & new.is_usable, np.sign(ratio)
    if np.count_nonzero(voters) >= 3:
        distance = 0
        for _ in range(4):
            shared = np.sign((np.sign(ratio) / (allowed**2 / 4 + distance**2))[voters].sum())
            distance = abs(ratio - shared)
    return np.asarray(is_judged & (abs(ratio - shared) > allowed))


def is_solved(quality: NDArray[np.void]) -> NDArray[np.bool_]:
    return np.asarray((quality["error"] <= np.float32(0.1)) & (quality["weight"] == 1))


def doubt(
    doubts: NDArray[np.int_],
    distances: Complex,
    weights: Real,
    is_fresh: NDArray[np.bool_],
    is_blamed: NDArray[np.bool_],
) -> None:
    """Hindsight over the band, on one polarisation. Each is `[antenna][channel]`."""
    wholes = _divide((distances * weights).sum(axis=1), weights.sum(axis=1)).real[weights.any(axis=1)]
    is_made = weights > 0
    shares = _divide((is_made & ~is_blamed).sum(axis=1), is_made.sum(axis=1))[is_made.any(axis=1)]
    weights = weights * (doubts == 0)
    if (has := weights.any(axis=1)).any():
        totals = weights.sum(axis=1)
        means, noises = _divide((distances * weights).sum(axis=1), totals), _divide(1, totals)
        noise, is_kept = CERTAIN * np.sqrt(np.add.outer(noises, noises)), np.zeros(len(has), bool)
        apart = 0.1 * np.sqrt(2) if has.sum() >= 16 else 0.2
        agree = abs(np.subtract.outer(means, means)) <= noise.clip(apart * has.sum() / max(has.sum() - 1, 1))
        sums = np.add.outer(means.real, means.real)
        mean = np.average(wholes, weights=shares) if shares.any() else np.median(wholes)
        agree &= abs(sums - sums.clip(*sorted([mean, np.median(wholes)]))) <= noise.clip(0.02**0.5)
        may_stay = has & (abs(means) <= (5 * np.sqrt(noises)).clip(0.7))
        for antenna in np.argsort(abs(means - 1j * np.median(means[has].imag)), kind="stable"):
            is_right = agree[antenna, is_kept].all() if is_kept.any() else agree[antenna, antenna]
            is_kept[antenna] = may_stay[antenna] and is_right
        is_new = ~is_kept[:, None] & (weights > 0)
        doubts[is_new] = (3 - (is_fresh & (weights > 0.2**-2)))[is_new]


class Estimates:
    """What is known of one channel's gains. It leaves out the rules that take a minute or more to matter."""

    def __init__(self, antennas: int, *, is_tapered: bool) -> None:
        self.is_tapered, self.leak = is_tapered, np.zeros(antennas)
        self.gain, self.trend = np.zeros((2, antennas), complex)
        self.power, self.age = np.zeros((2, antennas))
        self.courses, self.seconds = Courses.new(self.gain, self.age, 1), 0.0
        self.half = np.zeros(antennas)
        """Half of the seconds of each gain's last fit, or 0 if its courses are not followed."""
        self.variance, self.misfit = np.full(antennas, np.inf), np.inf
        self.excess = np.zeros((3, antennas))
        self.pool: Sums | None = None
        self.pooled, self.ignores_fits = 0.0, False

    @property
    def is_known(self) -> NDArray[np.bool_]:
        return Fit(self.gain, self.variance, self.power, self.power).is_usable

    def variance_now(self, measured: float = 0) -> Real:
        drift = DRIFT * self.age + (STEADY_DRIFT * (self.age - measured).clip(0)) ** 2
        return np.asarray(self.variance + drift * abs(self.gain) ** 2)

    @np.errstate(all="ignore")
    def _follow(self, ahead: Any, unmeasured: Any) -> tuple[Complex, Real]:
        then, is_followed = self.courses.after(self.half + ahead).verdict(), (self.half > 0) & self.is_known
        more = then.covariance[0, 0] - self.variance + abs(then.state[1] * unmeasured) ** 2
        return np.where(is_followed, then.state[0], self.gain), np.where(
            is_followed, more / abs(self.gain) ** 2, 0
        )

    def coming(self) -> tuple[Complex, Real]:
        """The gains two integrations on, and what their drifts add to their relative variances."""
        return self._follow(1.5 * self.seconds, self.age)

    def turn(self, turn: complex) -> None:
        self.gain, self.trend = self.gain * turn, self.trend * turn
        self.courses.state *= turn

    @np.errstate(all="ignore")
    def wait(self, seconds: float) -> Real:
        """Lets an integration go by, and gives the gains' relative variances."""
        self.age, self.seconds = self.age + seconds, seconds
        self.pooled = seconds + (self.pooled if self.pool else 0)
        return self.variance_now() / abs(self.gain) ** 2

    @property
    def noise(self) -> float:
        """The unit in which a misfit spoils a fit."""
        return max(self.misfit, 1) if self.is_tapered and np.isfinite(self.misfit) else 1

    @np.errstate(all="ignore")
    def update(self, sums: Sums, applied: Complex, priors: Real) -> Fit:
        """Takes in that integration, and gives its own fit."""
        own, square = sums.fit(applied, priors), abs(applied) ** 2
        leaks = _divide(sums.lost @ square, sums.expected @ square)
        if not sums.expected.any() or np.median(own.misfit[own.power > 0]) > 4 * self.noise:
            if self._take_in(own, leaks, self.seconds):
                self.pool = None
            return own
        new = (self.pool + sums).fit(applied, priors) if self.pool else own
        self.pool = self.pool + sums if self.pool else sums
        if np.count_nonzero(new.is_usable & (new.variance <= RIPE * abs(new.gain) ** 2)) >= 3:
            self._take_in(new, leaks, self.pooled)
            self.pool = None
        return own

    def _take_in(self, new: Fit, leaks: Real, seconds: float) -> bool:
        is_usable, old = new.is_usable, self.variance_now(seconds)
        if np.count_nonzero(is_usable) < 3:
            return False
        misfit, both = float(np.median(new.misfit[is_usable])), is_usable & self.is_known
        relative = (old / abs(self.gain) ** 2 + new.variance / abs(new.gain) ** 2)[both]

        def surprise(turn: complex) -> Complex:
            return np.asarray((new.gain * turn - self.gain) / np.sqrt(old + new.variance))

        if both.any():
            louder = (new.power / self.power)[both]
            excess = abs(new.gain / self.gain)[both] / np.sqrt(louder) - 1.02
            is_keener = np.median(excess / np.sqrt(relative)) > 2
            if misfit > 4 * max(self.misfit, 1) or (np.median(louder) > 1 and is_keener):
                self.ignores_fits = True
                return False
            gain, more = self._follow(self.age - seconds / 2, 0)
            expected = old + (self.variance_now(seconds) - self.variance) * (abs(gain / self.gain) ** 2 - 1)
            expected += more * abs(gain) ** 2
            relative = (expected / abs(gain) ** 2 + new.variance / abs(new.gain) ** 2)[both]
            pulls = np.sign(gain * new.gain.conj())[both] / relative
            turn = np.sign(pulls.sum())
            for _ in range(3):
                squares = abs(new.gain * turn - gain) ** 2 / (expected + new.variance)
                turn = np.sign((pulls / (JUMP + squares[both])).sum())
        else:
            old[:] = self.variance[:] = np.inf
            turn = np.sign((self.gain * new.gain.conj())[is_usable].sum() or new.gain[is_usable].sum().conj())
        self.misfit, self.ignores_fits = misfit, False

        has, trend = np.isfinite(new.variance), self.trend * MEMORY + surprise(turn)
        is_fresh = np.isinf(old) | (
            np.maximum(abs(surprise(turn)) ** 2, abs(trend) ** 2 * (1 - MEMORY**2)) > JUMP
        )
        share = np.where(is_fresh, 1, old / (old + new.variance))
        gain, variance = self.gain + share * (new.gain * turn - self.gain), share * new.variance
        is_followed, gap = self.is_known & (self.half > 0), self.half + self.age - seconds / 2
        courses = self.courses.take_in(new.gain * turn, new.variance, gap, old - self.variance)
        courses = courses.where(is_followed, Courses.new(gain, variance, seconds))
        self.courses, now = courses.where(has, self.courses), courses.verdict()
        gain, variance = (
            np.where(is_followed, now.state[0], gain),
            np.where(is_followed, now.covariance[0, 0], variance),
        )
        share = (variance / new.variance).clip(max=1)
        averaged = [
            (1 - share) ** n * own + share**n * more
            for n, own, more in zip((1, 2, 2), self.excess, new.excess, strict=True)
        ]
        self.leak[has] = (leaks * _noise(new.excess))[has]
        self.excess[:, has] = np.array(averaged)[:, has]
        self.gain[has], self.variance[has] = gain[has], variance[has]
        self.trend[has] = np.where(is_fresh | is_followed, 0, trend)[has]
        self.power[has], self.age[has] = new.power[has], 0
        self.half[has] = (self.is_known * seconds / 2)[has]
        return True

    @property
    def is_good(self) -> NDArray[np.bool_]:
        return np.asarray(self.is_known & (self.variance <= GOOD * abs(self.gain) ** 2))

    def _bias(self) -> Real:
        """The relative variance that does not average down."""
        units = _noise(self.excess) if self.is_tapered else np.ones(len(self.gain))
        (sizes, variances, growths), shared = (self.excess / [units, units**2, units])[:, self.is_known], 0.0
        if len(sizes) and (noise := np.median(variances)):
            weights = noise / variances.clip(noise)
            mean, count = np.average(sizes, weights=weights), weights.sum()
            size, certain = (mean - np.array([0.5, 2]) * np.sqrt(2 * noise / count)).clip(0)
            if size:
                chance = (noise + np.median(growths) * mean) / mean**2
                spread = np.average(((sizes / mean - 1) ** 2).clip(max=9 + 9 * chance), weights=weights)
                height = max(count * (spread - chance) / 2, 0)
                lobe = 2 + (height + min(height + 3 / count, 0.6) - 2) / (1 + count * chance**2 / 2)
                shared = lobe * (size + certain * 4 / max(count - 3, 1) ** 2)
        sizes, variances, growths = self.excess
        return np.asarray(
            (sizes - 3 * np.sqrt(variances + growths * sizes.clip(0))).clip(shared * units) + self.leak
        )

    @np.errstate(all="ignore")
    def solutions(self) -> tuple[Complex, NDArray[np.void]]:
        square, distance, is_known = abs(self.gain) ** 2, abs(self.gain - 1) ** 2, self.is_known
        gain, more = self.coming()
        is_good, variance = self.is_good, self.variance_now() + (self._bias() + more) * square
        is_applied = is_good | is_known & (distance > 4 * self.variance)
        qualities = np.full(len(self.gain), UNSOLVED)
        qualities["error"][is_known] = np.sqrt((variance + distance * ~is_applied) / square)[is_known]
        qualities["weight"][is_applied & ~is_good] = 0
        if is_applied.any():
            noise = self.power / square
            shares = (1.25 * np.median(noise[is_known]) / noise[is_applied]).clip(max=1)
            qualities["beam_weight"][is_applied] = np.rint(256 * shares)
        if is_good.any():
            qualities[~is_known] = (np.inf, 0, 0)
        return np.where(is_applied, gain, 1), qualities


def withdraw(quality: NDArray[np.void], is_blamed: NDArray[np.bool_], is_present: NDArray[np.bool_]) -> None:
    """What becomes of one channel's qualities while its fits are ignored."""
    quality["error"][is_blamed] = np.inf
    in_beams = is_present & (quality["beam_weight"] > 0)
    if 2 * np.count_nonzero(is_blamed & in_beams) < np.count_nonzero(in_beams):
        quality["beam_weight"][is_blamed] = 0


class CrossPhase:
    """Holds the phase between one channel's polarisations."""

    def __init__(self, antennas: int) -> None:
        self.product, self.variance = np.zeros(antennas, complex), np.zeros(antennas)

    @np.errstate(all="ignore")
    def hold(self, x: Estimates, y: Estimates) -> None:
        variance = sum(own.variance_now() / abs(own.gain) ** 2 + own.coming()[1] for own in (x, y)) / 2
        product = x.coming()[0] * y.coming()[0].conj()
        is_good, moves = x.is_good & y.is_good, np.angle(product * self.product.conj())
        is_steady = is_good & (self.variance > 0)
        if is_steady.any():
            is_steady &= (moves - np.median(moves[is_steady])) ** 2 <= JUMP * (variance + self.variance)
        if is_steady.any():
            turn = np.exp(1j * moves[is_steady].mean())
            y.turn(turn)
            product /= turn
        self.product = np.where(is_good & ~is_steady, product, self.product)
        self.variance = np.where(is_good & ~is_steady, variance, self.variance)


def choose_phase(polarisations: list[Estimates]) -> None:
    turn = np.sign(sum(own.coming()[0][own.is_known].sum() for own in polarisations)).conj() or 1
    for own in polarisations:
        own.turn(turn)


def _noise(excess: Real) -> Real:
    """The relative variance that noise gives one fit."""
    return _divide(2 * excess[1], excess[2])


def _divide(dividend: Any, divisor: NDArray[Any]) -> NDArray[Any]:
    return np.where(divisor > 0, dividend / np.where(divisor > 0, divisor, 1), 0)
