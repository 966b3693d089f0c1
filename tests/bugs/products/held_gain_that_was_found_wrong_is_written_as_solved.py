"""A night holds given gains, and has a bright calibrator. One antenna's phase has turned by 60 degrees since the scan, so
every integration gives it no weight. `kahn-products gains` then writes that night's table, as for the next night.

Right: that antenna's gains are right or flagged, or their quality admits the error. With --control the night does not
hold its gains."""

import sys

import numpy as np
from _sky import Desk, Sky, scattered
from pyuvdata import UVCal

from _harness.verdicts import verdict

ANTENNAS, BLOCKS, MOVED = 6, 24, 2
SAMPLES, positions = BLOCKS * 65_536, scattered(ANTENNAS, 60)
gains = np.exp(2j * np.pi * np.random.default_rng(3).random(ANTENNAS))

with Desk() as desk:
    scan = Sky(positions, [], gains=gains)
    ra, dec = scan.zenith()
    scan.sources = [(ra + 5, dec + 3, 0.5)]
    desk.observe(
        "scan",
        scan.array_file(desk.dir / "scan.toml", scan.record(desk.dir / "scan", 2 * SAMPLES)),
        "--integration",
        BLOCKS,
    )
    desk.products("gains", "scan", "scan.calfits")

    gains[MOVED] *= np.exp(1j * np.pi / 3)
    night = Sky(positions, scan.sources, gains=gains, start="2024-03-05T14:00:10", seed=7)
    top = f'gains = {{ path = "scan.calfits", hold = {"false" if "--control" in sys.argv else "true"} }}'
    desk.observe(
        "night",
        night.array_file(desk.dir / "night.toml", night.record(desk.dir / "night", 5 * SAMPLES), top=top),
        "--integration",
        BLOCKS,
    )
    print(desk.products("uvh5", "night", "night.uvh5").said)
    print(desk.products("gains", "night", "night.calfits").stdout.decode().strip())
    table = UVCal.from_file(desk.dir / "night.calfits")

ratios = table.gain_array[:, 1:, -1, 0].conj() / gains[:, None]
errors, stated = abs(ratios[MOVED] / ratios[0] - 1), table.quality_array[MOVED, 1:, -1, 0]
is_false = ~table.flag_array[MOVED, 1:, -1, 0] & (errors > np.maximum(0.2, 5 * stated))
verdict(
    is_false.mean() > 0.1
    and f"{is_false.mean():.0%} of that antenna's last gains are unflagged, with a stated error of "
    f"{np.median(stated):.0%} and a true one of {np.median(errors):.0%}",
    "that antenna's gains are right or flagged",
)
