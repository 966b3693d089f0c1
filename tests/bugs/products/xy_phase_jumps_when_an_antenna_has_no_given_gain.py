"""Six antennas have two polarisations and constant gains. One was flagged during the calibrator's scan, so the table has
no gains for it. The next night is given that table, and the antenna is back.

Right: the phase between X and Y "stays constant for as long as it does in most antennas", so the five others have the
same phase in every integration that has weight. With --control no antenna is flagged during the scan."""

import sys

import numpy as np
from _sky import Desk, Sky, read_uvh5, scattered

from _harness.verdicts import verdict

ANTENNAS, BLOCKS, INTEGRATIONS, ABSENT = 6, 24, 5, 2
SAMPLES = BLOCKS * 65_536
random = np.random.default_rng(3)
gains = random.uniform(0.8, 1.2, 2 * ANTENNAS) * np.exp(2j * np.pi * random.random(2 * ANTENNAS))
positions = scattered(ANTENNAS, 60)

with Desk() as desk:
    scan = Sky(positions, [], gains=gains, polarisations=2)
    ra, dec = scan.zenith()
    # X and Y each have a flux of 0.5, of which a fifth is common to both, and in phase.
    scan.sources, model = [(ra + 5, dec + 3, 0.4), (ra + 5, dec + 3, 0.1, 1)], [(ra + 5, dec + 3, 0.5)]
    each = ["flagged = true" * (n == ABSENT and "--control" not in sys.argv) for n in range(ANTENNAS)]
    array = scan.array_file(
        desk.dir / "scan.toml", scan.record(desk.dir / "scan", 3 * SAMPLES), model=model, each=each
    )
    desk.observe("scan", array, "--integration", BLOCKS)
    desk.products("gains", "scan", "scan.calfits")

    night = Sky(positions, scan.sources, gains=gains, polarisations=2, start="2024-03-05T14:00:10", seed=7)
    recordings = night.record(desk.dir / "night", INTEGRATIONS * SAMPLES)
    array = night.array_file(
        desk.dir / "night.toml", recordings, model=model, top='gains = { path = "scan.calfits" }'
    )
    desk.observe("night", array, "--integration", BLOCKS)
    desk.products("uvh5", "night", "night.uvh5")
    data = read_uvh5(desk.dir / "night.uvh5")

data.select(antenna_nums=[n for n in range(ANTENNAS) if n != ABSENT], polarizations=["xy"])
data.select(ant_str="cross")
turned = data.data_array[..., 0] * ~data.flag_array[..., 0] * night.visibility(data, model).conj()
sums = turned.reshape(INTEGRATIONS, -1).sum(axis=1)
phases = np.degrees(np.angle(sums[sums != 0] / sums[sums != 0][0]))
print("the source's XY phase in each integration, from the first's:", phases.round(1).tolist())
verdict(
    np.ptp(phases) > 2
    and f"the XY phase of five steady antennas steps by {np.ptp(phases):.1f} degrees, in data that has weight",
    f"the XY phase is constant to {np.ptp(phases):.1f} degrees",
)
