"""Two of six antennas were flagged in the calibrator's scan, so the table has no gains for them. The next night holds that table, and
they are back. For two integrations they are summed into the beams with no calibration, and the beam's power on a steady source is too high.

Right: a gain that is "missing has no weight", so the beam's power is steady. With --control those antennas are still flagged."""

import sys

import numpy as np

from _harness.verdicts import verdict
from products._sky import Desk, Sky, scattered

ANTENNAS, BLOCKS, INTEGRATIONS = 6, 24, 5
SAMPLES = BLOCKS * 65_536
gains, positions = np.exp(2j * np.pi * np.random.default_rng(3).random(ANTENNAS)), scattered(ANTENNAS, 60)
flags = ["flagged = true" * (n in (1, 2)) for n in range(ANTENNAS)]

with Desk() as desk:
    scan = Sky(positions, [], gains=gains)
    ra, dec = scan.zenith()
    scan.sources = [(ra + 5, dec + 3, 0.5)]
    desk.observe(
        "scan",
        scan.array_file(desk.dir / "scan.toml", scan.record(desk.dir / "scan", 3 * SAMPLES), each=flags),
        "--integration",
        BLOCKS,
    )
    desk.products("gains", "scan", "scan.calfits")
    night = Sky(positions, scan.sources, gains=gains, start="2024-03-05T14:00:10", seed=7)
    array = night.array_file(
        desk.dir / "night.toml",
        night.record(desk.dir / "night", INTEGRATIONS * SAMPLES),
        beams=[(ra + 5, dec + 3)],
        top='gains = { path = "scan.calfits", hold = true }',
        each=flags if "--control" in sys.argv else None,
    )
    desk.observe("night", array, "--integration", BLOCKS)
    powers = desk.sink("night", "beam_0", np.float32).reshape(INTEGRATIONS, -1).mean(axis=1, dtype=float)

powers /= powers[-1]
verdict(
    np.ptp(powers) > 0.03
    and f"the beam's power on a steady source is {powers.round(2).tolist()}, by integration",
    "the beam's power is steady",
)
