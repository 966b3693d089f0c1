"""Calibration where a quarter of the power is diffuse emission that the sky model lacks."""

from dataclasses import dataclass

import kahn as package
import numpy as np
import pytest
from kahn.radio import SOLUTION

from skies import Correlator, direction, emission, layout, of_emission, of_source
from voltages import LIGHT_SPEED

BAND = {"sample_rate": 96e3, "centre_frequency": 60e6, "channels": 4, "channelized": True}
INTEGRATIONS, SETTLED, FAULT = 10, 3, 6
SHARE = 0.25


@dataclass
class Outcome:
    """Each is `[integration][antenna][channel]`."""

    weights: np.ndarray
    errors: np.ndarray
    bounds: np.ndarray
    forecasts: np.ndarray

    def over(self, stated):
        """The root mean square of the true errors over those stated, where there is weight."""
        return np.sqrt(np.mean(np.square(self.errors / stated)[self.weights]))


def night(
    kahn, folder, array, antennas, sky, seed, *, fluxes=(0.02,), blocks=256, crowd=0, fault=None, **solver
):
    """The model also lacks 100 point sources, of which the brightest has the flux `crowd`.

    `fault(covariance)` gives what the antennas hear of the sky from integration `FAULT` on.
    """
    random = np.random.default_rng([seed, antennas, *(array + sky).encode()])
    places, sources = layout(array, antennas, random), [direction(random) for _ in fluxes]
    heard = SHARE * of_emission(places, emission(sky, sources[0], random))
    heard += sum(flux * of_source(places, towards) for flux, towards in zip(fluxes, sources, strict=True))
    noise = np.eye(antennas) * (1 - SHARE - sum(fluxes))
    gains = random.uniform(0.7, 1.3, antennas) * np.exp(2j * np.pi * random.random(antennas))
    heard += sum(crowd / n * of_source(places, direction(random)) for n in range(1, 101))
    skies = [heard] * FAULT + [fault(heard) if fault else heard] * (INTEGRATIONS - FAULT)
    folder.mkdir(exist_ok=True)
    np.save(folder / "sky.npy", (np.array(skies) + noise) * np.outer(gains, gains.conj()))

    positions = np.c_[places * LIGHT_SPEED / BAND["centre_frequency"], np.zeros(antennas)]
    listed = [{"direction": it.tolist(), "flux": flux} for flux, it in zip(fluxes, sources, strict=True)]
    solver = {
        "band": BAND,
        "integration": blocks,
        "layout": {"listed": positions.tolist()},
        "rules": 2,
    } | solver
    solver["field"] = {"listed": {"sources": listed, "beams": [[0, 0, 1]], "wideband": False}}
    network = package.Network("night")
    network.add("table", "gain_table", band=BAND, antennas=antennas, integration=blocks, rules=1)
    stations = [f"station_{it}" for it in range(-(-antennas // 10))]
    for port, name in enumerate(["gains", "qualities", "bounds", *stations]):
        network.connect(f"table.{port}", network.add(name, "sink"))
    for c in range(BAND["channels"]):
        network.add(f"correlator_{c}", Correlator(str(folder / "sky.npy"), antennas, blocks, c))
        network.add(f"solver_{c}", "gain_solver", channel=c, **solver)
        network.add(f"fork_{c}", "fork")
        for port in (0, 1):
            network.connect(f"correlator_{c}.{port}", f"solver_{c}.{port}")
            network.connect(f"solver_{c}.{port + 1}", network.add(f"rest_{c}_{port}", "sink"))
        network.connect(f"solver_{c}.0", f"fork_{c}.0")
        network.connect(f"fork_{c}.0", f"correlator_{c}.0")
        network.connect(f"fork_{c}.1", f"table.{c}")
    job = package.Cluster(folder / "store", binary=kahn).run(network, workers=1)

    shape = (INTEGRATIONS, -1, BAND["channels"])
    solutions = np.concatenate([job.read(it, SOLUTION).reshape(shape) for it in stations], axis=1)
    applied = np.roll(solutions, 2, axis=0)
    weights = (applied["quality"]["weight"] == 1) & (applied["quality"]["error"] <= 0.1)
    weights &= solutions["was_wrong"] == 0
    weights[:SETTLED] = False
    left = gains[:, None] / applied["gain"]
    errors = abs(left * np.exp(-1j * np.angle((left * weights).sum(axis=1, keepdims=True))) - 1)
    return Outcome(weights, errors, job.read("bounds", "<f4").reshape(shape), applied["quality"]["error"])


@pytest.mark.parametrize(
    ("array", "antennas", "sky"),
    [
        ("even", 16, "band"),
        ("core", 16, "field"),
        ("arms", 24, "galaxy"),
        ("grid", 36, "shells"),
        ("stations", 48, "clouds"),
        ("compact", 96, "galaxy"),
        ("core", 352, "galaxy"),
    ],
)
def test_sound_data_has_weight_and_is_within_its_bounds(kahn, tmp_path, array, antennas, sky):
    outcome = night(kahn, tmp_path, array, antennas, sky, 100)
    assert outcome.weights[SETTLED:].mean() > 0.9
    assert np.isfinite(outcome.bounds[outcome.weights]).all()
    assert outcome.over(outcome.bounds) < 0.6 and outcome.over(outcome.forecasts) < 1.2


@pytest.mark.parametrize("antennas", [24, 160])
def test_so_it_has_among_faint_sources_that_are_not_listed(kahn, tmp_path, antennas):
    outcome = night(kahn, tmp_path, "core", antennas, "galaxy", 100, fluxes=[0.04, 0.02], crowd=0.004)
    assert outcome.weights[SETTLED:].mean() > 0.9
    assert np.isfinite(outcome.bounds[outcome.weights]).all() and outcome.over(outcome.bounds) < 1


def test_the_earlier_rules_give_such_a_night_no_weight(kahn, tmp_path):
    assert night(kahn, tmp_path, "core", 16, "field", 100, rules=1).weights.mean() < 0.1


def test_gains_that_emission_spoils_on_every_baseline_have_no_weight(kahn, tmp_path):
    for seed in range(100, 106):
        outcome = night(kahn, tmp_path / str(seed), "compact", 16, "galaxy", seed, fluxes=[0.01])
        assert (outcome.errors[outcome.weights] < 0.25).all()


def deaf(heard):
    """It hears as much noise of its own as it did of the sky."""
    own = np.arange(len(heard)) == 0
    return np.where(own[:, None] != own, 0, heard)


def turned(heard):
    factors = np.where(np.arange(len(heard)) == 0, np.exp(0.5j), 1)
    return heard * np.outer(factors, factors.conj())


def swapped(heard):
    order = [1, 0, *range(2, len(heard))]
    return heard[order][:, order]


@pytest.mark.parametrize(("array", "antennas"), [("even", 16), ("core", 48), ("compact", 160)])
@pytest.mark.parametrize(("fault", "broken", "lasting"), [(deaf, 1, 4), (turned, 1, 2), (swapped, 2, 4)])
def test_a_broken_antenna_loses_its_weight_alone(kahn, tmp_path, array, antennas, fault, broken, lasting):
    fluxes = [0.04, 0.02, 0.02, 0.01]
    weights = night(kahn, tmp_path, array, antennas, "galaxy", 100, fluxes=fluxes, fault=fault).weights
    assert weights[SETTLED:FAULT, :broken].mean() > 0.9
    assert not weights[FAULT : FAULT + lasting, :broken].any()
    assert weights[FAULT:, broken:].mean() > 0.9
