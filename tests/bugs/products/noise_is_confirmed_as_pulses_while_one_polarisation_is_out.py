"""Four antennas with two polarisations sample 16 s of plain Gaussian noise, for eight beams. Their Y inputs are dead, and
give only zeros. With --flagged they are sound but have `flagged = [false, true]`.

Right: "noise gives each beam about one false pulse a year", so there is none, and nothing is dumped. With --control both
polarisations work."""

import sys

import numpy as np
from _sky import Desk, Sky, scattered
from kahn.radio import CANDIDATE

from _harness.verdicts import verdict

ANTENNAS, SECONDS = 4, 16
is_control, is_flagged = "--control" in sys.argv, "--flagged" in sys.argv

with Desk() as desk:
    sky = Sky(scattered(ANTENNAS, 60), [], channels=256, polarisations=2)
    sky.gains[1::2] = is_control or is_flagged
    ra, dec = sky.zenith()
    beams, each = (
        [(ra + 3 * n, dec + 2 * n) for n in range(8)],
        ["flagged = [false, true]" * is_flagged] * ANTENNAS,
    )
    recordings = sky.record(desk.dir / "in", int(SECONDS * sky.rate))
    desk.observe("night", sky.array_file(desk.dir / "array.toml", recordings, beams=beams, each=each))
    candidates, dumped = (
        desk.sink("night", "candidates", CANDIDATE),
        desk.sink("night", "verdicts", "u1").mean(),
    )

confirmed = candidates[candidates["confirmed"] == 1]
verdict(
    len(confirmed)
    and f"{SECONDS} s of noise give {len(confirmed)} confirmed pulses, with ratios of up to "
    f"{confirmed['snr'].max():.1f}, and {dumped:.0%} of all raw samples are dumped",
    f"noise gives no confirmed pulse, and {np.count_nonzero(candidates['confirmed'])} doubtful ones",
)
