"""A night holds given gains, which have gone stale: every antenna's phase has changed since the scan. The checks notice,
and next to no data has weight. A pulse comes from over 15 degrees off the only beam.

Right: an alert's `calibrated` is "as at dawn", or null. With --control the gains have not changed, and the pulse is in
the beam."""

import csv
import json
import sys

import numpy as np
from _sky import LIGHT, Desk, Sky, scattered

from _harness.verdicts import verdict

ANTENNAS, BLOCKS = 8, 24
SAMPLES, is_control = BLOCKS * 65_536, "--control" in sys.argv
random, positions = np.random.default_rng(3), scattered(ANTENNAS, 60)
before, after = np.exp(2j * np.pi * random.random((2, ANTENNAS)))

with Desk() as desk:
    scan = Sky(positions, [], gains=before)
    ra, dec = scan.zenith()
    scan.sources = [(ra + 5, dec + 13, 0.3)]
    desk.observe(
        "scan",
        scan.array_file(desk.dir / "scan.toml", scan.record(desk.dir / "scan", 2 * SAMPLES)),
        "--integration",
        BLOCKS,
    )
    desk.products("gains", "scan", "scan.calfits")

    night = Sky(
        positions, scan.sources, gains=before if is_control else after, start="2024-03-05T14:00:10", seed=7
    )
    # The pulse comes from where the stale gains happen to give the beam a strong lobe.
    places = np.arange(dec - 45, dec - 15, 0.1)
    offsets = night.direction(ra, places, 3.4) - night.direction(ra, dec, 3.4)
    lobes = abs(np.exp(2j * np.pi * offsets @ positions.T * night.centre / LIGHT) @ (after / before))
    true_dec = dec if is_control else places[lobes.argmax()]
    pulse = night.pulse(ra, true_dec, 3.4, 40, 0.01, 0.15)
    recordings = night.record(desk.dir / "night", 8 * SAMPLES, pulses=[pulse])
    top = 'gains = { path = "scan.calfits", hold = true }'
    desk.observe(
        "night", night.array_file(desk.dir / "night.toml", recordings, top=top), "--integration", BLOCKS
    )
    print(desk.products("dawn", "night", "out").said)
    rows = [row for row in csv.DictReader(open(desk.dir / "out/candidates.csv")) if row["confirmed"] != "0"]
    alerts = list(map(json.loads, desk.products("alerts", "night").stdout.splitlines()))

assert alerts, "the pulse was not found"
false = [
    alert for alert, row in zip(alerts, rows, strict=True) if alert["calibrated"] and row["calibrated"] == "0"
]
verdict(
    false
    and f"the alert gives dec = {false[0]['dec']} and `calibrated` true for a pulse from {true_dec:.1f}, five integrations into "
    "the night; dawn's table has 0",
    "the alerts agree with dawn's table",
)
