"""A scan of a bright calibrator gives gains that are right to under 1%. The next night is given them, and its sky model
has only a faint source, whose fits are 5 to 25% off. The antennas' gains do not change.

Right: given gains "apply until better ones are solved", so the night's gains stay within about 2%, and its sound data
keeps its weight. With --control the night's source is as bright as the calibrator."""

import sys

import h5py
import numpy as np
from _sky import Desk, Sky, scattered

from _harness.verdicts import verdict

ANTENNAS, BLOCKS, INTEGRATIONS = 8, 24, 8
SAMPLES = BLOCKS * 65_536
flux = 0.5 if "--control" in sys.argv else 0.015
random = np.random.default_rng(3)
gains = random.uniform(0.8, 1.2, ANTENNAS) * np.exp(2j * np.pi * random.random(ANTENNAS))
positions = scattered(ANTENNAS, 60)

with Desk() as desk:
    scan = Sky(positions, [], gains=gains)
    ra, dec = scan.zenith()
    scan.sources = [(ra + 5, dec + 3, 0.5)]
    array = scan.array_file(desk.dir / "scan.toml", scan.record(desk.dir / "scan", 3 * SAMPLES))
    desk.observe("scan", array, "--integration", BLOCKS)
    desk.products("gains", "scan", "scan.calfits")

    night = Sky(positions, [(ra - 8, dec - 6, flux)], gains=gains, start="2024-03-05T14:00:10", seed=7)
    recordings = night.record(desk.dir / "night", INTEGRATIONS * SAMPLES)
    array = night.array_file(desk.dir / "night.toml", recordings, top='gains = { path = "scan.calfits" }')
    desk.observe("night", array, "--integration", BLOCKS)
    desk.products("uvh5", "night", "night.uvh5")
    with h5py.File(desk.dir / "night.uvh5") as file:
        applied, has_weight = file["Kahn/applied_gains"][:, :, 1:], file["Kahn/calibrated"][:, :, 1:]
        zeroed = (file["Data/nsamples"][:, 1:, 0] == 0).reshape(INTEGRATIONS, -1).mean(axis=1)

ratios = applied / gains[:, None]
errors = abs(ratios / np.exp(1j * np.angle(ratios.sum(axis=1, keepdims=True))) - 1)
rms = np.array([np.sqrt(np.mean(error[kept] ** 2)) for error, kept in zip(errors, has_weight)])
shares = has_weight.mean(axis=(1, 2))
for n in range(INTEGRATIONS):
    print(
        f"integration {n}: gains with weight are {rms[n]:.1%} off; {shares[n]:.0%} have weight; {zeroed[n]:.1%} is saved as 0"
    )
verdict(
    (rms.max() > 0.03 or shares.min() < 0.95)
    and f"gains that were given {rms[0]:.1%} off were replaced by ones {rms.max():.1%} off; as little as {shares.min():.0%} "
    f"of sound data has weight, and up to {zeroed.max():.1%} of an integration's visibilities are saved as 0",
    f"the gains stay within {rms.max():.1%}, and {shares.min():.0%} or more has weight",
)
